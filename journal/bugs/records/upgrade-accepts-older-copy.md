# An upgrade accepted an older copy of the store

**Found by** a model tester (operator's tools).

**Symptom** A store that 21bc6881 refused as an older copy passed `store upgrade` and `dev up`, and then signed its lost IDs again.

**Cause** New witnesses accept the store as it is, and nothing read the coordinator's bookmark file any more.

**Fix** Before they change anything, both commands compare that file with an embedded store, and `store upgrade` also with PostgreSQL, by the rules of
21bc6881: the position exists, a recovery has voided it, or retention has deleted it. The check needs no key, so it does not compare the owner that 972cbe9 recorded.
It is skipped once the configuration or the store has witnesses, so a repeated command passes.

**Open** A replicated store is not checked: one member may lag, be empty, or have the position only in its log, so a missing position proves nothing. A check needs a quorum,
and so belongs in the coordinators' first start. The children's bookmarks are not collected, so a copy that was restored with its bookmark file passes too.

**Cost** A few reads during the upgrade.

**Tests** `stores/test_upgrade_accepts_older_copy.py`, with strict expected failures for both open cases, and `missing_position_passes_only_if_voided_or_deleted_by_retention`.
