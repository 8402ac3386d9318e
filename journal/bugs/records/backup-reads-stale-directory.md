# A backup read a directory that was not in use

**Found by** a model tester (operator's tools and reports).

**Scripts** `backup_reads_stale_directory`, `backup_reads_stale_member_directory`.

**Symptom** After the store had been copied or moved, `store backup --config` exited with 0 and lacked every later record.

**Cause** Nothing tied the configured directory to the running coordinator.

**Fix** `backup` and `export` collect the bookmarks of the file and the children, and apply the coordinator's own check to the
view that they read. A member's directory must also be open. The file alone would not do, since it is as stale as the store when
the whole node directory has moved.

**Cost** With `--config` the commands read the coordinator's keys, and wait up to 1 s for a replica that is down.

**Tests** `backup_fails_on_a_copy_that_is_older_or_not_in_use`, and each script's scenario.
