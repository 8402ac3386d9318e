# Each flush stalled the replicated store

**Found by** a model's measurements.

**Scripts**: `member_syncs_in_background`.

**Symptom**: All commits waited for 40 to 100 ms about every 175,000 records. A failed sync of the watermark file was only logged.

**Cause**: A flush synced the whole write-ahead log of the records at once, and the Raft log's own database flushed and deleted large files.

**Fix**: A thread syncs that log after each MiB, the Raft log is [a sequence of small files](../../store-stalls.md), and every failed background sync stops writes.

**Cost**: One thread, and a copy of the Raft log at the first start after an upgrade.

**Tests**: `storage::segment_log` in `nestsig-raft`.
