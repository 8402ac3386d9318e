# A partial backup does not notice a missing log

**Found by** a model tester (recorded histories and backups).

**Scripts** `partial_backup_skips_missing_log`.

**Symptom** A store has lost its write-ahead log, and the end of the table file with its commit number. `store backup --directory` names only the table file, and the
restored store has a signature whose erasure was in the log. `--config` refuses the store, and 8f30687 writes no file.
It is what [two fixes](partial-backup-skips-damaged-log.md) leave of a regression of the backup of damaged table files.

**Cause** Without the commit number, nothing can be compared with the watermark. A flushed store has no logged commit either.

**Fix** An unreadable commit number now [withholds the results](../../store-salvage.md).

**Tests** The scenario, which now also requires the ID in the restored store.
