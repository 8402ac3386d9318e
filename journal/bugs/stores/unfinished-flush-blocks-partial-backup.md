# A crash during a flush can prevent the backup of a store with a missing table file

**Found by** a model tester (backups).

**Scripts** `unfinished_flush_blocks_partial_backup`.

**Symptom** The backup writes no file, and wrongly calls the manifest incomplete. It modifies nothing.

**Cause** A missing table file beside an unlisted one is [taken for a truncated manifest](partial-backup-skips-damaged-log.md), whose backup could bring back erased signatures.
The output of an interrupted flush or compaction is unlisted too.

**Fix** Open. The write counter now decides where it is readable, but the missing file may hold it. Counting the logs that precede the unlisted file would
recognize an interrupted flush, but not an interrupted compaction, and was not built. The check stays, since the bug that it prevents is worse.

**Tests** The scenario is expected to fail.
