# A corrupt block in the first 4 MiB blocks every backup

**Found by** a model tester (area stores).

**Scripts** `corrupt_early_value_blocks_every_backup`.

**Symptom** One byte changes in an old value of a running embedded store. Full and incremental backups and exports write nothing. Once a purge meets the
block, the store stays unavailable.

**Cause** Every open verified the first 4 MiB of each column family: also that of a backup, and the reopen after a failed compaction.

**Fix** A backup or export [skips that check](corrupt-key-block-stops-maintenance.md), since it verifies each block that it reads. An open skips the column
families that have a file marked as damaged. A start on damage that no compaction has met still fails, and a backup now saves that store's other records.

**Cost** None.

**Tests** The scenario, and `store_reopens_after_a_purge_has_met_a_block_that_start_up_verifies`.
