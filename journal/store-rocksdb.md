# The embedded store on RocksDB

All figures are from `store_benchmark` with 200-byte random-key records, on a 32-core virtual machine
with ext4. Builds and other benchmarks shared it, so each figure has its load average, and the tails
mostly measure CPU contention.

## Design

- **One writer thread** takes everything queued, does one batched lookup and one synced write. A single
  writer makes insert-if-absent atomic without transactions. There is no batching delay: the previous
  sync is the delay.
- **Reads start on the calling thread** with I/O forbidden, since memtables and cached filters resolve
  nearly every new key. Only the other keys go to the blocking pool. The first version trusted any
  successful result of that lookup. RocksDB's source shows that it can report an uncached key as found
  with an empty value, so only "not found" is trusted.
- **Filters and indexes are partitioned and charged to the cache**, which bounds memory. The remaining
  options (32 MiB memtables, 12 filter bits per key, 8 files in level 0) were reasoned, not tuned.

## Small store

| Offered records/s | Batch | p50 ms | p99 ms | CPU µs/record | Load average |
|---|---|---|---|---|---|
| 4,000 | 1 | 0.8 | 8.0 | 177 | 28 |
| 40,000 | 1 | 2.3 | 7.8 | 52 | 28 |
| 40,000 | 16 | 1.2 | 4.7 | 23 | 28 |

CPU time includes the load generator. At 10,000 records/s the writer used 37% of a core for 1,157
syncs/s, most of it in the kernel, in `fdatasync` and context switches. The cost is per sync, so a
minimum commit interval would trade latency for an estimated 15 µs per session. That is about 1% of a
session's CPU time, and it was not built.

## 100 million records

Random-order inserts reached 2 GB in 115 s, so the store was prepared in key order (8 min, 20 GiB), and
random load then filled its upper levels. A store grown entirely at random has more overlap between
levels, and its long-run compaction cost was not measured.

| Measurement | Result | Load average |
|---|---|---|
| Start-up | 36 to 799 ms | 42 to 107 |
| Lookup of a present key, p50 / p99 | 119 µs / 2.1 ms | 97 |
| Lookup of an absent key, p50 / p99 | 17 µs / 207 µs | 97 |
| 40,000 records/s for 120 s, restricted to 6 shared cores | **47% past the 2 s timeout**, 658 MiB | 100 |
| 40,000 records/s for 90 s, on any core | none failed, p50 5.9 ms, p99 123 ms, 47 µs CPU/record, 456 MiB | 81 to 43 |

The files were recently written, so lookups probably hit the page cache. In the failed run RocksDB
logged no write stall, and the writer thread got only 0.44 of a core. Disk reads could then use 512
threads, and are now limited to 16. The next run changed both that limit and the CPU restriction, so
the limit's own gain is unknown. The writer was 75% busy in it: at this size, one store is near its
limit at 50,000 records/s on this machine, and the next step is to shard by key.
[A later change](store-growth.md) moved the lookups off the writer instead.

LRU cache functions were over 10% of the profile, so HyperClockCache was tried, alternately for 15 s
each, starting with an empty cache. It showed no gain beyond the noise and was not kept.

| Cache | CPU µs/record | p99 ms |
|---|---|---|
| LRU | 40.7, 47.7, 50.6 | 599, 735, 372 |
| HyperClockCache | 45.5, 39.2, 44.8 | 782, 823, 564 |

## Erasure

| Option | Assessment |
|---|---|
| Compact the range of each erased key | Rewrites about ten files per level for every key. A channel erases on every update. |
| RocksDB's TTL or periodic compaction | Rewrites the store even if nothing was erased, and does not report when a value is gone. |
| One full compaction per delay, only after an erasure (chosen) | The cost is independent of the erasure rate, and completion can be checked. |

Only the last was built. A purge of 5 million records (1 GiB) took 9.4 s, while concurrent
commits took at most 19 ms. The duration is linear in the store's size, so the
bound grows to hours at terabytes.

## Backup

A second process that opens the live directory races with file deletion and can read unsynced log
records. The coordinator therefore creates a checkpoint on request, and the command exports its
records. Copying the checkpoint's files would be faster, but would also copy erased values that await
a purge. With 1.35 million records, a development build took 1.8 s to back up and 2.2 s to restore.
