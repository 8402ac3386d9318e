# An interrupted conversion of the Raft log lost later writes or kept the disk full

**Found by** a model reviewer of `f9940151`. No release has these bugs.

| Symptom | Cause | Fix |
|---|---|---|
| After a crash between the copy and the deletion of the database, `21bc6881` still opened that database. The next upgrade deleted the votes and entries that it had written since. | The new watermark file committed the conversion, and the earlier release ignores that file. | The synced deletion of RocksDB's `CURRENT` commits it, for both releases at once. |
| If the second copy of an interrupted conversion filled the disk, the member stayed read-only. | Only a writable open deleted that copy. | A read-only open tries to delete it too. |
| A leftover `raft-log/log-copy-*` stayed forever. One from a release before `21bc6881` can hold erased signatures. | Only a writable open of the database deleted it, and the conversion skipped directories. | The conversion deletes it. |
| Every start deleted unrelated files in a converted `raft-log/`, such as a mount point's quota file. | The clean-up listed the names to keep. | It lists the names to delete. |

**Tests**: `vote_that_the_earlier_release_saves_after_an_interrupted_conversion_is_kept`, `open_on_a_full_disk_frees_the_second_copy_of_an_interrupted_conversion`,
`conversion_deletes_leftover_log_copies` and `conversion_deletes_only_files_of_the_database`.
