# After an upgrade from ceed05a4, a restore discards confirmed sessions from before the upgrade

**Found by** a model tester.

**Symptom** A store is upgraded, and later backed up under load. The witnesses no longer remember that state at the restore, and `store recover` discards a few sessions that release ceed05a4
had confirmed, whatever their age is. They answer `expired`. That release alone keeps them.

**Cause** An intent's ID now starts with 0xff, the branch and the commit count (`durability/intents.rs`), so that a deletion of the lowest keys takes an intent before its acknowledgement. One in 256 of the random IDs of
ceed05a4 starts with 0xff too, and sorts above all new ones. Under load no deletion reaches it. A search acknowledges it every 10 s, and the next deletion removes that acknowledgement (`durability/intent_log.rs`).

**Fix** New IDs start with four bytes 0xff, which one random ID in 2^32 does. That leaves one byte for the branch, so the order of IDs follows only the commit count after 255 recoveries.

**Tests** `new_id_is_above_a_million_random_ids`. The scenario `test_backup_after_upgrade_loses_old_sessions` needs `nestsig-ceed05a4` in `NESTSIG_RELEASED_DIR`, and is skipped in CI.
