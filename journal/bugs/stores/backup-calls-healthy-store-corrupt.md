# A backup called a healthy store corrupt

**Found by** a model tester, operator.

**Scripts**: `backup_calls_healthy_store_corrupt`.

**Symptom**: On a nearly full disk, some backups failed with "is corrupt" and advised a restore.

**Cause**: Without space for a checkpoint, the backup read the live directory and assumed that its owner had stopped writing.

**Fix**: An error counts only if the manifest and the list of logs did not change during the attempt; otherwise the open is
repeated. The reader opens all table files at once, so that a compaction cannot take one away.

Rejected: requesting a checkpoint anyway, whose flush could fill the disk.

A second cause appeared in one CI run, at its 756th backup: the watermark had invalid content. By reading, that is a read during the owner's overwrite, which
Linux does not make atomic. An invalid watermark is now read again for 100 ms. No test forces that overlap.

**Cost**: With more table files than half of `RLIMIT_NOFILE`, a compaction can still fail such a backup, with an I/O error.

**Tests**: `backups_of_a_nearly_full_disk_succeed_during_flushes_and_compactions` and `torn_read_is_repeated_and_lasting_damage_is_reported`.
