# Latency and memory of a growing store

At 40,000 sessions/s on many machines, the mean recording time grew from 5 to 10 ms to 20 to 40 ms.
In an hour at 4,000 sessions/s, a coordinator reached 769 MiB.

The figures are from `replication_benchmark` on a 32-thread AMD EPYC virtual machine. Three members
share its disk, unless a run is on tmpfs. `crates/nestsig-raft/experiments/` in the commits named
below has the scripts. Most runs shared the processors with other runs of those scripts.

## Cause

An apply looked up each key and then wrote the batch, on one thread. From an empty store, on tmpfs:

| Million records | 1 | 2 | 3 | 4 | 5 | 8 |
|---|---|---|---|---|---|---|
| Lookup and staging, µs per record | 4.8 | 7.4 | 8.4 | 9.2 | 11.1 | 11.7 |
| Write, µs per record | 4.9 | 4.7 | 4.5 | 4.3 | 4.6 | 4.6 |

A lookup probes one filter partition per level and per level-0 file. The budget is 25 µs, so the
thread went from 39% to 65% busy. Here the mean rose only from 4.9 to 6.2 ms; the full growth did not
reproduce. With CPU steal, the same thread would be near saturation.

## Options

| Option | Result |
|---|---|
| Split each apply's lookups over four threads (`6d6359b`) | 12.3 to 11.7 µs, for 30% to 40% more CPU. An entry has too few keys to pay for the wake-ups. One run. |
| HyperClockCache (`6d6359b`) | Inconclusive: that run oversubscribed the machine. |
| Write back the record log every MiB (`17d87d5`, [removed](#a-gap-between-log-files)) | p99 47, 49, 32 ms before and 44, 38, 38 after. The guess that this log's sync causes most of the tail was wrong. |
| Prefetch during replication (`17d87d5`, chosen) | p99 44, 38, 38 ms before and 19, 22, 23 after, with 30 million records. Lookup and staging take 1.5 to 2 µs. |
| Mark keys as absent in the log entry, or use a merge operator | Not built. Both change a stored format. |

Each member looks up an entry's keys on the blocking pool as soon as it appends the entry. Every
lookup fills a negative cache, which the writer consults and invalidates, so the embedded store and
the coordinator that received a session also reuse the session's first read.

## Result with 100 million records

Old (`e98a6ff`) and new (`5e9ede7`) alternately. Each run starts new processes, so the first interval
and the 9 s runs include the old version's [start-up stall](#start-up).

| | Old | New |
|---|---|---|
| 40,000/s: mean ms, seconds 10 to 50 | 10.4, 9.5, 14.0 | 5.7, 7.4, 7.2 |
| The same: p99 of the worst 10 s | 61, 84, 121 | 28, 76, 79 |
| The same: p99 of the last 10 s | 34, 43, 34 | 10, 18, 16 |
| The same: CPU µs per record, all members | 121, 104, 118 | 125, 120, 117 |
| 4,000/s on tmpfs: CPU µs per record | 350, 376, 365 | 372, 411, 396 |
| 80,000/s for 9 s: p50 ms | 54, 49, 46 | 6.5, 9.9, 8.1 |
| 120,000/s for 9 s: thousands per second in time | 76, 77, 86 | all, 97, all |
| 160,000/s for 9 s: the same | 35, 24, 42 | 76, 38, 49 |

One store saturates near 120,000 records/s, so 40,000 needs no sharding. The store was filled in key
order and then received 2.5 million random keys. The rate that compaction sustains for hours is unknown.

## Start-up

RocksDB opens table files on demand, and random keys need all of them at once. The store now opens
them on eight threads, for at most 500 ms, before it serves. The comparison includes the prefetch.

| 100 million records, warm page cache | Old | New |
|---|---|---|
| Start-up, ms | 569 (the first after the fill), 28, 31 | 510, 490, 478 |
| p99 of the first 26 s at 4,000/s, ms | 412, 377, 394 | 8.8, 10.1, 10.2 |
| Present key, p50 µs | 156, 129, 138 | 140, 136, 119 |
| Absent key, p50 µs | 15, 8, 9 | 13, 11, 10 |

In one experiment, the member that read every key first used far less memory than the others. The
source explains it: `MultiGet` reads data blocks from disk even at the block cache tier, and only
declines to cache them. The read "without I/O" on the async thread could therefore block. It now
uses `Get`, for at most 16 keys.

## A gap between log files

RocksDB's header warns that `wal_bytes_per_sync` can write a new log file before the tail of the old
one. A member applies entries without a sync, so after a power loss it could hold the applied position
without some earlier records. A test that splits a log at record boundaries confirmed that recovery
replays across such a gap. The kernel's own writeback could produce it too, so removing the option is
not sufficient.

| Option | Assessment |
|---|---|
| `track_and_verify_wals` | Not tried. It adds a record type, which earlier versions of the store take for the end of the log. |
| Compare the sequence numbers of consecutive files | Not built. Unlogged writes and undeleted obsolete files also leave gaps. |
| Each write deletes its predecessor's marker key and adds its own | Chosen. Two markers prove a gap, and start-up fails. It costs two small keys per apply, which was not measured. |

## Memory

| Contributor | Bound, MiB |
|---|---|
| Block cache, with indexes and filters | 256, and 8 for the log |
| Memtables of each of the two databases | 32, and up to 128 while flushes lag |
| Log entries in memory | 16 |
| Negative caches, with 32-byte keys | about 6 |

| Resident MiB of one member, on tmpfs | glibc under RocksDB | mimalloc's `override` |
|---|---|---|
| 40,000/s from empty, every 40 s, one run | 283, 424, 449, 453, 460, 468 | 308, 442, 468, 455, 478, 451 |
| 4,000/s with 100 million records, at 104 s | 466, 460, 471 | 455, 456, 455 |
| The same at 130 s | 485, 469, 492 | 453, 453, 452 |

With glibc, memory still creeps up after the cache is full, probably because cache blocks move between
the arenas of many threads. The prefetch adds threads: the old version had 445 to 448 MiB at 130 s.
With `override` there is no trend, but these runs are too short to prove a plateau.

An empty store at 4,000/s had 181 MiB after 210 s, and 174 MiB with a 32 MiB cache, so the cache fills
slowly at that rate. At 40,000/s with 30 million records, that small cache gave a peak of 295 instead
of 550 MiB for 17% more CPU, in one run. The default stays at 256 MiB.

## Figures of a large store

The command `load` of the example `store_benchmark` is open loop and verifies
every result. Its "longest gap" is the outage if the server is restarted during the run.
`--report-interval-s` prints latency and memory during the run. A filled store can seed three members:

```sh
cargo run --release -p nestsig-raft --example replication_benchmark -- \
    --directory MEMBERS --initial-store DIR --rate 40000 --duration-s 51 --report-interval-s 10
```

Three runs at commit 9d3e81e with 100 million records in the page cache, on a 32-thread AMD EPYC virtual machine with one disk:

| Measurement | Result |
|---|---|
| Start-up | 478 to 510 ms |
| Lookup of a present key | p50 119 to 140 µs, p99 230 to 253 µs |
| Lookup of an absent key | p50 10 to 13 µs, p99 168 to 182 µs |
| Three members, 40,000 records/s for 51 s | p50 5.0 to 6.2 ms, p99 22 to 41 ms |
| 80,000 records/s for 9 s, `--batch-size 32` | p50 6.5 to 9.9 ms, p99 27 to 39 ms |
| 120,000 records/s, likewise | Held in two runs of three |

```sh
cargo build --release -p nestsig -p nestsig-signer -p nestsig-store --bins --example store_benchmark
benchmarks/storage.py fill DIR --records 130000000
benchmarks/storage.py load DIR --minutes 20
```

One run at commit e2af253 on a 32-thread AMD EPYC virtual machine, with 4,000 sessions/s on the custody
tree for each store. The cache was 16 MiB for 186 MiB of filters, and table files were dropped from the page
cache every second. The four clusters ran at once and shared the cores and one disk, so **every latency is far
above that of a cluster alone, and only the ratios are informative**. The disk did not hold a billion records.

| Store | p50, ms | p99, ms | p99 against empty | Unsigned or late, of 4.8 million | Memory in minutes 4 to 20, MiB | Disk |
|---|---|---|---|---|---|---|
| Empty | 112 | 412 | 1 | 0 | 154 to 197 | grew to 805 MiB |
| 130 million UUIDv7 IDs | 114 | 437 | 1.06 | 0 | 163 to 207 | 24.6 GiB |
| 130 million random IDs | 148 | 555 | 1.35 | 2,098 | 195 to 234 | 26.1 GiB |
| Retention of 120 s, purge delay of 30 s | 112 | 419 | 1.02 | 471 | 142 to 204 | level at 87 to 115 MiB |

### The 2,098 unsigned sessions

They did not recur with one cluster on cores of its own. One run of 972cbe9 had 20 million random IDs, a cache of 2 MiB for about 29 MiB
of filters, table files dropped from the page cache every second, and 4,000 sessions/s for 90 s. It signed all 359,677 sessions, with p50
23 ms, p99 34 ms and a maximum of 60 ms. No commit took more than 25 ms.

The likely cause is therefore the four clusters' contention for the cores and the disk: their empty store had a p99 of 412 ms, and the
store of about 100 MiB also missed 471 sessions. This is not proven. The new store was a sixth of the size, and the run too short for a
compaction of the last level.

## Preallocation

RocksDB preallocates 35 MiB per log, and ext4 keeps what a failed `fallocate` has taken, so a member refilled the space that an operator
had freed. It is now off. Three alternating runs of `store_benchmark load --rate 4000 --duration-s 4`, in a development build on a busy
machine, show no cost: p50 was 1.58, 1.56 and 1.63 ms with it, and 1.75, 1.61 and 1.49 ms without.
