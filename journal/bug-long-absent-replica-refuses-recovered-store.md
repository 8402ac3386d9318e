# A long-absent replica gets a recovered store refused

**Found by** a model, while fixing `restarted_replica_ends_bookmark_collection` (area records).

**Scripts** `long_absent_replica_refuses_recovered_store`.

**Symptom** A signer replica misses 20 starts of the coordinator and `store recover`. When it returns, the coordinator refuses the
recovered store.

**Cause** A recovery voids an unknown bookmark only if its replica also holds a later, voided one. The other replicas keep the
bookmarks of 16 processes, so they no longer share any with it.

**Fix** Open. The order of a replica's bookmarks covers shorter absences. Nothing was attempted for longer ones, which need
another `store recover`.

**Tests** `tests/scenarios/records/test_long_absent_replica_refuses_recovered_store.py` is expected to fail.
