# An idle member misses a failed compaction

**Found by** a model, while testing `nestsig_store_damaged` on a replicated store (area stores).

**Scripts** `damaged_member_sets_metric`.

**Symptom** A purge on a member meets a corrupt block, and no write follows. After 30 s the erased signature is still on that member's disk, and the metric is 0.

**Cause** The failed compaction stops RocksDB's writes, and only a reopen replaces the block and resumes the purge. An embedded store reopens itself, but a
member did so only after a write of its own had failed.

**Fix** The check for free space, once a second, also asks both of the member's databases whether they still accept writes.

**Cost** An idle member leaves the quorum for its reopen at once, instead of at the next write.

**Tests** The scenario.
