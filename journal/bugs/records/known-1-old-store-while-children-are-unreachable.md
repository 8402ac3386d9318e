# A machine snapshot passed without the children's evidence

**Found by** a model tester (records).

**Scripts** `known_1_old_store_while_children_are_unreachable`.

**Symptom** A coordinator on an older disk answered `not_found` while its children were paused, and signed again after they had
restarted.

**Cause** The collection ended after 1 s even without an answer, and children kept bookmarks only in memory.

**Fix** A collection now needs the answer of at least one replica. Waiting for all would let one dead replica
stop every tree. Signers and groups also save bookmarks beside their configuration, unsynced and off the signing path.

**Cost** A coordinator that starts, or changes its server, while no child answers serves no lookups. A top-level child writes a
small file for each bookmark.

**Tests** `operations_fail_until_the_collection_has_finished` and `restarted_children_expose_an_older_node_directory`, and each
script's scenario.

A replica that is down during `store recover` now returns with bookmarks of processes that the others have forgotten. Those count as void
if it received a voided one after them (`acceptance_also_voids_what_an_absent_replica_received_before_a_voided_bookmark`).
