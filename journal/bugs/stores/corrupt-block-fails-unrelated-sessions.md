# A corrupt block stopped nearly all signing

**Found by** a model tester, records.

**Scripts**: `corrupt_block_fails_unrelated_sessions`.

**Symptom**: After one damaged byte and an erasure in the same table file, an embedded store signed under a tenth of new sessions.

**Cause**: RocksDB refuses writes after a compaction meets corruption, and each reopen repeated that compaction. A failed lookup
also failed its whole commit group.

**Fix**: A write error that names a live table file leaves a marker beside it. While one exists, purges and that column family's
compactions are suspended, and the file is read again every 10 s, so a transient error clears itself. A commit group whose lookup
fails is halved until the call is found.

The error names the key, and the coordinator repeats its batch without it. Erasures and deletions no longer read the old value, so
they do not stop a member with a damaged one.

Rejected: `paranoid_checks=false`, which also ignores failed log writes; a backoff for purges, since automatic compactions fail in
the same way; rewriting the file without the block, which would make keys appear absent.

**Cost**: Writes fail once, until the reopen that follows the discovery. Erased values stay on disk and reads slow down until the
store is replaced, which the log repeats. A full backup needs the block, and still fails; an incremental one reads only changed
records.

**Tests**: `damaged_table_is_not_compacted_again_until_it_is_readable`, `unreadable_key_fails_no_other_call_of_its_commit_group`.
