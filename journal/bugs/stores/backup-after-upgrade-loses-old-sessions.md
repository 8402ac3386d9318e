# After an upgrade from ceed05a4, a restore discards confirmed sessions from before the upgrade

**Found by** a model tester.

**Symptom** A store is upgraded, and later backed up under load. The witnesses no longer remember that state at the restore, and `store recover` discards a few sessions that release ceed05a4
had confirmed, whatever their age is. They answer `expired`. That release alone keeps them.

**Cause** An intent's ID now starts with 0xff, the branch and the commit count (`durability/intents.rs`), so that a deletion of the lowest keys takes an intent before its acknowledgement. One in 256 of the random IDs of
ceed05a4 starts with 0xff too, and sorts above all new ones. Under load no deletion reaches it. A search acknowledges it every 10 s, and the next deletion removes that acknowledgement (`durability/intent_log.rs`).

**Fix** **Open.** Let a search delete each confirmed intent whose key is above those that it would create now, or give new IDs a prefix that no random one has.

**Tests** The scenario backup_after_upgrade_loses_old_sessions is expected to fail. It needs `nestsig-ceed05a4` in `NESTSIG_RELEASED_DIR`.
