# A complete backup counted as a fork

**Found by** a model tester.

**Symptom** Restoring the backup of a crashed or cut-off store closed every ID, and could discard the last confirmed session. A backup of a restored directory closed every ID too.

**Cause** Such a backup is a commit ahead of the witnesses, and kept only its last link, so nothing showed that it had theirs. A restored directory has no links, which its backup took for damage.

**Fix** The origin in a backup's settings has the links from the store's base on, at most 4,096. A recovery is lossless if they include what a quorum holds. A backup of a restored directory keeps its origin.

**Rejected** Restoring the links as the new store's chain: PostgreSQL has other streams, and an empty chain keeps a restored store from being proposed. Keeping only the links from the witnesses'
checkpoints on: they may be unreachable at the backup.

**Cost** Up to 128 KiB in each backup. The new fields end the settings, where `ceed05a4` ignores them. Its own backups have no links, and recover as before.

**Tests** `backup_that_is_ahead_of_the_witnesses_closes_nothing_even_after_another_backup`, `test_complete_backup_after_crash_loses_records.py`, `test_backup_during_partition_closes_all_ids.py`
and `test_merged_backup_closes_all_ids.py`.
