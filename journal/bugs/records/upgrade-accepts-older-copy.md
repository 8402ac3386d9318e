# An upgrade accepted an older copy of the store

**Found by** a model tester (operator's tools).

**Symptom** A store that 21bc6881 refused as an older copy passed `store upgrade` and `dev up`, and then signed its lost IDs again.

**Cause** New witnesses accept the store as it is, and nothing read the coordinator's bookmark file any more.

**Fix** Before they change anything, both commands compare that file with an embedded store, and `store upgrade` also with PostgreSQL, by the rules of
21bc6881: the position exists, a recovery has voided it, or retention has deleted it. The check needs no key, so it does not compare the owner that 972cbe9 recorded.
It is skipped once the configuration or the store has witnesses, so a repeated command passes.

That left two cases. One member of a replicated store may lag, and a copy may be restored with its bookmark file. So a coordinator now repeats the comparison, with linearizable reads, before it gives a
store of an earlier release its witnesses. Both checks also collect the children's bookmarks, which precede a child's hello. Only each replica's latest count, so no key is needed to discard those of earlier
deployments. A child that lies can delay the upgrade, but the error names it. `store recover` no longer gives a store its first witnesses, which would have made that copy look complete.

**Cost** A few reads, and up to 3 s for a replica that is down.

**Tests** `stores/test_upgrade_accepts_older_copy.py`, and `missing_position_passes_only_if_voided_or_deleted_by_retention`.
