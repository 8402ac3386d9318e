# A stale replica made `store recover` void less

**Found by** a model tester (operator's tools).

**Scripts** `older_absent_replica_refuses_recovered_store`.

**Symptom** Two absent replicas held different bookmarks of one old coordinator process. `store recover` reached the staler one. When the other
returned, the healthy store was refused.

**Cause** [The rule of both clocks](long-absent-replica-refuses-recovered-store.md) applied only to issuers that the command had not seen.

**Fix** It applies to every issuer.

**Cost** The exception also covered a coordinator that keeps running during `store recover`, against the manual, if its clock is behind
and it has not seen the latest collected bookmark. Its bookmarks are now void until one of those ends, as an unseen issuer's already were.

**Tests** The scenario, and `acceptance_of_a_stale_bookmark_voids_no_less_of_its_issuer`.
