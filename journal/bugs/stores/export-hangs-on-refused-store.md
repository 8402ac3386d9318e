# Export and backup hung beside a refused store

**Found by** a model tester, durability.

**Scripts**: `export_hangs_on_refused_store`.

**Symptom**: Both commands waited 60 s and failed.

**Cause**: They waited for a checkpoint, which an owner with a read-only database never creates.

**Fix**: An owner that serves checkpoints locks their directory, and deletes a request that it cannot serve. Otherwise the reader
[opens the live directory](backup-calls-healthy-store-corrupt.md).

**Cost**: Beside a coordinator of an earlier release, which holds no such lock, the commands always read the live directory.

**Tests**: `backup_reads_a_store_whose_owner_has_not_enabled_writes`.
