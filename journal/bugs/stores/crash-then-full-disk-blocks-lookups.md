# Lookups failed on a full disk

**Found by** a model tester, records.

**Scripts**: `crash_then_full_disk_blocks_lookups`, `exhausted_inodes_block_lookups`.

**Symptom**: After a crash under load, or without free inodes, an embedded store on a full disk answered no lookup.

**Cause**: The store closed its readable database if the watermark was behind the log, or if free blocks suggested that a reopen
would work.

**Fix**: It syncs the logs, which needs no space, drops their cached pages, which a failed sync may have left unwritten, and
reopens read-only. The test for space also counts inodes and writes an unnamed file, which reveals a quota or a read-only mount.

**Cost**: A member creates that file once a second.

**Tests**: `store_with_an_old_watermark_serves_reads_on_a_full_disk`, `exhausted_inodes_or_quota_count_as_a_full_disk`.
