# `store channels` trusts an older copy of a PostgreSQL store

**Found by** a model tester, operator.

**Symptom** The configured database is an older copy, which the running witnesses contradict. `store channels --config` exits with 0 and omits an open channel, so its tree looks ready to retire.
`store export` succeeds too. For an embedded or replicated store, both commands fail in that case.

**Cause** `Source::visit_records` in `commands/store/mod.rs` reads PostgreSQL without collecting the witnesses' checkpoints.

**Fix** **Open.** Compare the database's chain with those checkpoints, as `BackupSource` does. `store channels` must fail. An export precedes a recovery, so a warning suits it.

**Tests** `test_channel_list_trusts_older_postgres` is expected to fail.
