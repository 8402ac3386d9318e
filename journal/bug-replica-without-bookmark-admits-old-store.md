# A replica without the bookmark admits an older store

**Found by** a model, while fixing `restarted_replica_ends_bookmark_collection` (area records).

**Scripts** `replica_without_bookmark_admits_old_store`.

**Symptom** A coordinator returns from an older disk snapshot while only replicas that missed the later bookmarks answer. It signs
a confirmed ID again.

**Cause** The collection of bookmarks waits 1 s for every replica, and then accepts any answer.

**Fix** Open. The collection no longer ends at the first replica, or without any. Waiting for all replicas would let one stopped
replica block every start.

**Tests** `tests/scenarios/records/test_replica_without_bookmark_admits_old_store.py` is expected to fail.
