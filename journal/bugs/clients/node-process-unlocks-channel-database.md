# A read in the node's process unlocked the channel database

**Found by** a model tester.

**Symptom** After a backup with Python's `sqlite3`, later commitments went to a deleted log. After `shutil.copy`, a second node opened the file.

**Cause** SQLite's POSIX lock belongs to the process. Another SQLite library there does not see it, and closing any descriptor releases it.

**Fix** `nestsig-sqlite` holds an open file description lock on the whole file, and SQLite takes none. Each commit checks that its three files still have their
names. A forked Python child closes the inherited lock.

**Rejected** Letting readers in would give users SQLite's own backup, but a second library in one process also shares the log's index without seeing its locks.

**Cost** Three `stat` calls per batch.

**Tests** `lock_outlasts_other_descriptors_and_excludes_this_process`, `commit_fails_once_a_file_is_deleted`,
`test_forked_child_does_not_keep_the_file_of_a_killed_process_locked`, `test_sqlite_backup_in_node_process_loses_commitments`,
`test_copy_in_node_process_unlocks_database`
