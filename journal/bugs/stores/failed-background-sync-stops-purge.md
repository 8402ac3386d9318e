# A failed background sync stopped purges

**Found by** a model tester, records.

**Scripts**: `failed_background_sync_stops_purge`.

**Symptom**: After one failed sync of a table file, a quiet store stayed ready, kept an erased signature, and failed its next
session.

**Cause**: Only a client's failed commit made the store reopen.

**Fix**: The engine remembers any failed write, and makes an empty one when RocksDB's count of background errors changes. The
writer reopens on that failure.

**Cost**: None.

**Tests**: `idle_store_completes_a_purge_after_a_failed_table_sync`.
