# A corrupt first block of keys, or an index, prevents a backup

**Found by** a model tester (area stores).

**Scripts** `corrupt_first_key_block_prevents_backup`, which is expected to fail.

**Symptom** One bit changes in the first block or the index of a file of keys. The store serves its other records, but `store backup` exits with 1 and writes
no file, not even `OUTPUT.partial`. In the tester's sweep of 69 offsets, 38 gave no file: all in a file's filter, index, properties or footer, or in the two newest small files.

**Cause** The [partial backup](bug-corrupt-key-block-stops-maintenance.md) tolerates only errors of its scan of client keys. Before that it reads the horizon, the positions that
the bookmarks name and the last change, and reserved keys sort first. With a corrupt index, RocksDB does not open the checkpoint.

**Fix** None, and none was built. The reads of reserved keys are the backup's guards: against an older copy, against a member in the middle of a snapshot, and against
a restore that signs expired IDs again. Skipping them needs a file that states which guard it lacks, and a restore that chooses a safe horizon. An index needs a reader
of table files besides RocksDB's. The failure is reported and changes nothing, and the manual now describes it.

**Cost** Until the block is repaired, the store has no new backup.

**Tests** The scenario.
