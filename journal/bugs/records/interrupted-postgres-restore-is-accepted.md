# Half a restore into PostgreSQL passed as a store

**Found by** a model tester (durability).

**Scripts** `interrupted_postgres_restore_is_accepted`.

**Symptom** `store recover` accepted an interrupted restore, and IDs in the backup were signed again.

**Cause** The tables were valid before the first batch.

**Fix** The schema version is 0 until the last record and the horizon are committed, also in tables that existed before. Every
release refuses that version. One transaction was rejected: its rollback would leave an earlier, empty store usable.

**Cost** The restore counts the rows once more.

**Tests** `import_is_unusable_until_complete_and_keeps_no_other_record`, and each script's scenario.
