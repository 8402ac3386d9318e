# A full PostgreSQL disk rejected lookups

**Found by** a model tester, durability.

**Scripts**: `full_postgres_disk_rejects_lookups`.

**Symptom**: Most lookups answered `overloaded` under load. Without load, `/ready` stayed 200 while sessions failed.

**Cause**: Each failed insert closed its connection, and both readiness and reads depended on an open write connection.

**Fix**: Reads depend only on the read connections. After a rejected statement, the store probes an insert that it rolls back, and
is not ready until one succeeds.

Rejected: the last write's result, since a store that is not ready receives no write that could clear it.

**Cost**: A successful probe leaves 64 dead rows for the next vacuum.

**Tests**: `store_whose_inserts_are_rejected_serves_only_reads`.
