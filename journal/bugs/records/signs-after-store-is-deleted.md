# Sessions were confirmed into a deleted log

**Found by** a model tester, reports.

**Scripts**: `signs_after_store_is_deleted`.

**Symptom**: After the log files or the whole directory were deleted, the coordinator kept signing, and lost those records at its
next start.

**Cause**: Writes and syncs of an unlinked file succeed.

**Fix**: After its sync, each commit checks that the directory still holds the open watermark file and the newest log. A task
checks the manifest and the table files every second, and at close. On a deletion the store flushes its memtables, which saves a
deleted log's records, and refuses writes until it has reopened.

Rejected: only the periodic check, which would confirm a second of sessions that are then lost.

**Cost**: Three `stat` calls per commit, one per table file and second, and one thread per database.

**Tests**: `records_of_a_deleted_log_are_saved`, `write_to_a_deleted_or_replaced_directory_is_not_acknowledged`,
`idle_store_is_not_ready_after_any_of_its_files_is_deleted`.
