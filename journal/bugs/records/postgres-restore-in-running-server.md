# A restore into the running server went unnoticed

**Found by** a model tester (PostgreSQL).

**Scripts** `postgres_restore_in_running_server`.

**Symptom** After `pg_restore --clean`, both coordinators signed lost IDs again, also after a restart.

**Cause** The store's identity was only the server's start time, and a new position replaced the last bookmark without implying
it.

**Fix** The query that follows each commit also returns the database's OID and the table's file node, which covers `TRUNCATE` as
well. A position is published only if the previous one is present ([store-generations](../../store-generations.md)).

**Cost** One read per bookmark. `VACUUM FULL` changes the file node too, so it causes one reconnection and one check.

**Tests** `generation_grows_before_a_replaced_table_or_a_new_connection_answers` and
`loss_within_a_generation_does_not_replace_the_last_bookmark`, and each script's scenario.
