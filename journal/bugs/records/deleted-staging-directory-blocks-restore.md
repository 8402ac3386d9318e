# Deleting the staging directory blocks the repeat of a restore

**Found by** a model tester (operator).

**Scripts** `deleted_staging_directory_blocks_restore`.

**Symptom** `store restore` is killed while it moves its files, and the operator deletes the `incomplete-*` entry. The repeat refuses the directory. Nothing is lost.

**Cause** That entry lists the files that have moved. Without it they look like another store's.

**Fix** The list is now the file `NESTSIG_RESTORE` beside that entry. Either of the two marks a directory without a watermark as an
[interrupted restore](interrupted-restore-cannot-be-repeated.md), so no store is opened or created there after the entry is gone.

**Cost** None.

**Tests** The scenario, and `incomplete_store_is_never_opened_and_is_removed`, which now deletes the entry.
