# A coordinator aborted near the thread limit

**Found by** a model tester, guards.

**Scripts**: `known_29_store_open_aborts_at_thread_limit`.

**Symptom**: Under a low `RLIMIT_NPROC`, a starting coordinator ended with SIGABRT.

**Cause**: RocksDB throws an exception when it cannot start a thread, and used up to 16 to open table files. Tokio panics if its
workers have taken the last thread.

**Fix**: RocksDB opens table files on the calling thread. Each open first starts as many threads as RocksDB needs, plus a margin,
and fails with the cause if it cannot. A runtime checks again after it has started its workers.

**Cost**: Another process of the same user can still take the threads between the check and their use.

**Tests**: The scenario `store_open_aborts_at_thread_limit`, since the limit applies to a whole user.
