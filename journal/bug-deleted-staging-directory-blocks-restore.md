# Deleting the staging directory blocks the repeat of a restore

**Found by** a model tester (operator).

**Scripts** `deleted_staging_directory_blocks_restore`.

**Symptom** `store restore` is killed while it moves its files, and the operator deletes the `incomplete-*` entry. The repeat refuses the directory. Nothing is lost.

**Cause** That entry lists the files that have moved. Without it they look like another store's.

**Fix** Open, and not attempted. It remains of [making a restore repeatable](bug-interrupted-restore-cannot-be-repeated.md). The list could be a file of its own beside the entry.

**Tests** The scenario, which is expected to fail.
