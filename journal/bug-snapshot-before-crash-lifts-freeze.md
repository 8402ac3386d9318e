# A snapshot from before a crash lifts a freeze

**Found by** a model, while fixing [the case without a crash](bug-memory-snapshot-lifts-freeze.md) (area access).

**Scripts** `snapshot_before_crash_lifts_freeze`.

**Symptom** After a snapshot of its memory and disk, a signer is killed, restarted and frozen. Resumed from the snapshot, it signs again, although its
witness has kept running.

**Cause** The restarted process records the freeze in a new chain at the witness. The snapshot's chain ends at the crash, so the copy finds the head
that it expects.

**Fix** Open. It needs a durable identity of replicas. Keeping the chain's token on disk was rejected, because replicas that were made by copying a
directory would freeze each other.

**Tests** The scenario, which is expected to fail.
