# A corrupt block keeps erased signatures on disk

**Found by** a model, while fixing `corrupt_block_fails_unrelated_sessions` (area stores).

**Scripts** `corrupt_block_keeps_erased_signature`.

**Symptom** With one corrupt block in an embedded store, the erased signature of another session stays in its table file. The
coordinator stays ready, and a full backup fails.

**Cause** A purge rewrites whole table files, so the store suspends purges once a compaction meets the block.

**Fix** Open. Retrying the purge stopped nearly all signing. The store must be replaced: in one run, an earlier backup and a new
`store backup --base` restored all 40,517 records.

**Tests** `tests/scenarios/stores/test_corrupt_block_keeps_erased_signature.py` is expected to fail.
