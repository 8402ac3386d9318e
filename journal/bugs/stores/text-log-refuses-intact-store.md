# A text file passed for a write-ahead log

**Found by** a model tester, stores.

**Scripts**: `text_log_refuses_intact_store`.

**Symptom**: With `cron.log` in its directory, an intact store was called corrupt. A file `backup.log` was emptied.

**Cause**: Recovery selected logs by their extension alone.

**Fix**: Only files with a decimal number as their name count, as in RocksDB.

**Cost**: None.

**Tests**: `text_files_named_like_logs_are_ignored`.
