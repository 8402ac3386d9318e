# A crash during a flush can prevent the backup of a store with a missing table file

**Found by** a model tester (backups).

**Scripts** `unfinished_flush_blocks_partial_backup`.

**Symptom** The backup writes no file, and wrongly calls the manifest incomplete. It modifies nothing.

**Cause** A missing table file beside an unlisted one is [taken for a truncated manifest](partial-backup-skips-damaged-log.md), whose backup could bring back erased signatures.
The output of an interrupted flush or compaction is unlisted too.

**Fix** The comparison of file lists is gone: [a backup that cannot be verified](../../store-salvage.md) is written, and its restore withholds the results.

**Tests** The scenario.
