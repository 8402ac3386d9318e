# The unencrypted archive holds the former store after a migration to PostgreSQL

**Found by** a model tester, operator.

**Symptom** The documented migration leaves the former `store` directory in place. Every later `backup save` copies it into the unencrypted `coordinator.tar`, with all of its signatures,
including those that clients have erased since.

**Cause** For PostgreSQL, `save_records` in `backup_set/mod.rs` returns before it excludes any store directory. The manual never says to delete the former one.

**Fix** An archive [omits every directory that has a store's files](commands-bypass-configured-protection.md), whatever the configuration names.

**Cost** None known.

**Tests** `test_archive_contains_migrated_store`.
