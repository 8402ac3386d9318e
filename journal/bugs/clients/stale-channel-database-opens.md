# A stale channel database opened with revoked commitments

**Found by** a model tester.

**Symptom** A log with one flipped bit, a file and a log that were copied in turn, and a file without its log after a start on a full disk all opened as an
older state. An idle log also kept revoked signatures without a limit.

**Cause** The only check was that a marked file has a log, and a full disk skipped the marker for good.

**Fix** Each commit raises a count, which is synced to `FILE-watermark`, and updates a digest of all rows. A start verifies both. The marker is written before
the first write, not at the start. The channel log is truncated every minute. The approver shares the checks.

**Rejected** A watermark in the file's header is overwritten by checkpoints, and SQLite reserves those bytes. A generation per checkpoint misses a copy that
overlaps one. A checkpoint per commit needs three syncs, and still permits torn copies.

**Cost** A second sync per batch, and a scan of all rows at the first write and after a crash. An unclosed database needs its third file. A copy of all three
files as they once were cannot be told from the current ones. Two scripts now copy the watermark, since they would otherwise be refused for lacking it.

**Tests** The tests of `nestsig-sqlite`, `replaced_record_leaves_the_files_of_an_idle_storage`, `databases_of_ceed05a4_open_whole`,
`test_damaged_channel_log_rolls_back_silently`, `test_live_copy_of_channel_database_is_stale`, `test_start_on_full_disk_disables_log_check`,
`test_approver_opens_old_state`
