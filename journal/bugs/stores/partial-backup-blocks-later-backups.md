# A partial backup blocks the later ones

**Found by** a model tester (area stores).

**Scripts** `partial_backup_blocks_later_backups`.

**Symptom** With a corrupt block, the runbook's backup block leaves `backup/incomplete.partial`. Every later run fails with `File exists`, and saves nothing.

**Cause** No store command overwrites a file, and the block knew only the name of a whole backup.

**Fix** The block moves a partial backup to `records.partial`, keeps the earlier ones under numbered names, and still exits with 1.

**Cost** None.

**Tests** The scenario. It uses a small store, since [a backup now reads that](corrupt-early-value-blocks-every-backup.md) too.
