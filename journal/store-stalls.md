# Stalls of the store

A replicated store stalled for 40 to 100 ms about every 175,000 records, on all members at once. That set p99 at any
rate above about 12,000 sessions/s, and runs of a few seconds ended before the first stall.

All figures are from a 32-thread AMD EPYC virtual machine that ran nothing else. Its one disk has ext4 without a journal
and with `discard`, and all members share it. The baseline is `20c0f02e`. Commit `e446c3ed` has the scripts in `experiments/`,
and a switch for each variant. Its switches select the baseline in the comparisons.

## Causes

A preloaded library logged each file system call above 8 ms, for 21 s at 100,000 sessions/s with two signers and three coordinators.

| Thread and call | Calls | Total, ms | Longest, ms |
|---|---|---|---|
| The victim: a commit syncs the Raft log | 156 | 2,775 | 58 |
| A flush syncs the records' write-ahead log | 33 | 1,139 | 60 |
| A flush deletes the write-ahead log of the Raft log's database | 33 | 779 | 37 |
| A flush deletes the records' write-ahead log | 26 | 266 | 15 |
| A flush syncs a table file of the Raft log | 19 | 257 | 26 |
| A compaction deletes a table file of the Raft log | 9 | 155 | 41 |

The run's p99 was 84 ms, and 56 ms on tmpfs. The store's witnesses share the disk, and their syncs waited as long.

1. **Applies are not synced,** so a flush found about 45 MB of dirty log, and RocksDB syncs that first.
2. **The Raft log was a second RocksDB database.** It wrote every entry twice, deleted a large file after each flush, and
   its purge rewrote the whole log: 14 GB at 100,000 records/s with the default retention.

The first guess was that the writes of table files block the syncs. A test of the disk alone showed otherwise. It timed appends of 20 KB,
each with a sync, while another thread handled a file of 64 MiB:

| The other thread | Longest sync in two runs, ms |
|---|---|
| Is idle (p50 0.3 ms, or 0.2 ms for an overwrite) | 0.5; 0.7 |
| Writes the file, then syncs it | 15; 25 |
| Starts the writeback of each MiB, as RocksDB does for tables | 2.0; 23 |
| Syncs each MiB | 1.0; 1.3 |
| Deletes the file | 6 to 11 |
| Truncates it by 1 MiB at a time | 0.5; 0.8 |

A sync therefore waits for the largest single write or deletion on the disk, and the fix is to keep each of them small.

## Design

- **A thread syncs the records' log after each MiB.** A failure stops writes, as a failed commit does, and so does a failed sync of a watermark file.
- **The Raft log is a sequence of 4 MiB files.** One commit is one checksummed frame and one sync. The frame repeats the vote and the log's
  positions, so a start reads only the last file. A truncation starts a new file, whose name has its first index, so no file is ever rewritten and
  a read needs no index. A purge deletes files, with pauses.
- It keeps what the database gave: a watermark tells a torn write from a lost one, a deleted or replaced file stops writes, and a full disk opens read-only.
  No file spans more than `erasure_purge_delay_s`, so an erased value leaves the log no later than before.
- The first start copies the log of an earlier release, and needs free space for it uncompressed: 1.6 times the compacted table for the 66 entries of the test fixture. The old watermark file stays, so that the earlier
  release refuses the directory instead of creating an empty log.

## Each change's gain

`replication_benchmark --rate 100000 --batch-size 32 --uuid-v7 --duration-s 9`, three rounds of all variants in turn. A run has about five flushes.
A store on tmpfs was filled on other cores meanwhile.

| Variant | p99, ms | Maximum, ms | Disk bytes per record and member |
|---|---|---|---|
| Baseline | 35, 52, 61 | 63, 79, 82 | 825 to 832 |
| Only the sync of each MiB | 33, 43, 55 | 49, 70, 103 | 855 to 861 |
| Only the segment files | 60, 71, 42 | 104, 111, 65 | 639 to 643 |
| **Both** | **15, 16, 14** | **25, 29, 25** | 670 to 673 |
| Both, with `strict_bytes_per_sync` | 13, 15, 22 | 32, 27, 41 | 671 to 674 |
| The same, and no write-ahead log for applies | 12, 13, 14 | 26, 23, 24 | 447 to 448 |

Neither change helps alone, because each cause delays more than 1% of the records. p50 is 5.7 to 7.2 ms in all runs.

With a log retention of 8 s and a purge delay of 3 s, for 20 s, p99 fell from 78 to 17 ms and the bytes from 1,198 to 695. That is one run
of each. That run, and those with 100 million records and with retention, had `strict_bytes_per_sync` on.

## Signing at 100,000 sessions/s

The target is 60 s with p99 within 100 ms, on two signers and three coordinators. **It is not shown.** These runs kept about 20 of the 32
threads busy, and the host withheld CPU time. Each run with steal time of 15% or more left sessions unsigned, so they do not rank the versions.

| Version, in run order | Seconds | Steal time | p50, p99, ms | Signed per second |
|---|---|---|---|---|
| Baseline | 20 | 3% | 58, 133 | All |
| Now | 20 | 15% | 53, unsigned | 86,291 |
| Baseline | 20 | 21% | 633, unsigned | 75,483 |
| Now | 20 | 8% | 69, 209 | All |
| Baseline | 20 | 5% | 66, 155 | All |
| Now | 60 | 15% | 116, unsigned | 79,571 |

Steal time was not sampled by the second, so another cause is not excluded. `benchmarks/run.py store-rate` offers this load.

## Roofline

| Quantity | Limit | Baseline | Now |
|---|---|---|---|
| Syncs in a commit's path | 1 | 1 | 1, and one more for each 4 MiB |
| Bytes per record of 205 bytes and member | 410: once in the log, once in a table | 828 | 672 |
| Longest wait of a commit, ms | 1.3, for a sync behind 1 MiB | 63 to 82 | 25 to 29, of which 6 are the usual latency |
| Serial apply, µs per UUIDv7 record | 10 are available at 100,000/s | 4.0 to 4.4 | Unchanged code |

What remains is the deletion of the records' write-ahead log after each flush. It took up to 31 ms, and held a sync for up to 19 ms.

## Rejected

| Option | Reason |
|---|---|
| Keep the Raft log in RocksDB, with 4 MiB memtables | With a sync of the records' log it cut a prototype's p99 at 30,000 sessions/s from 68, 108, 86 to 33, 31, 30 ms. It keeps the second write and the purge's rewrite. |
| No write-ahead log for applies | It saves a third of the bytes and 2 ms of p99. But a killed member's records would lack up to 175,000 confirmed ones until a replay. A full disk prevents that replay, and a backup of the directory does not perform it. Reconsider it if disk bandwidth binds. |
| `strict_bytes_per_sync` | No gain in the table above |
| Preallocated or reused segment files | An overwrite saves 0.1 ms of a sync. Zeros double the log's bytes, and a reused file keeps erased values. Not built. |
| Truncate RocksDB's obsolete files in steps | That is unsafe while a backup reads the same inode. Not built. |

## 100 million records

The store was filled in key order, and then received random keys at 80,000/s. One run each. The host withheld 226 s of CPU time during the whole series.

| Store | p50, ms | p99, ms | Past the timeout of 2 s | Bytes per record and member |
|---|---|---|---|---|
| Embedded, 50 s | 2.8 | 12 | 0 | |
| Replicated, baseline, 40 s | 46 | Above 2 s | 2.1% | 1,226 |
| Replicated, now, 60 s | 48 | 515 | 0.6% | 847 |

RocksDB logged no write stall in the embedded store, whose slowest record took 43 ms. The replicated one is saturated at this rate, and not by its
disk: no sync took over 28 ms. The cause is not established. A guess is that a backlog overflows the negative cache, which moves lookups back into the serial apply.

A count supports it: with 32 full entries of backlog, 60% of the keys were evicted before their apply. Four times as many slots, for 6 MB, leave 21%. Clearing a slot only for
its own key changed nothing, since the repeated lookup overwrites it anyway. The store of 100 million records was not run again.

## Retention

Two signers and three coordinators at 40,000 sessions/s for 30 s, with a retention of 4 s and a purge delay of 5 s. One run each.

| Sweep | p50, p99, ms | p99 of the worst second | CPU per session, µs |
|---|---|---|---|
| One page of 512 keys at a time (kept) | 34, 54 | 61 | 238 |
| Up to 32 pages at once | 36, 109 | 155 | 292 |

Retention and its purges cause no stall. But a page waits for about six store operations in sequence, so by estimate a sweep deletes fewer than 10,000 records/s,
and a store grows at any higher rate. More pages at once double p99, probably because all three coordinators read and delete the same keys. The next step was one sweeper per store.

Now the leader sweeps 8 pages at once, and the other members only up to a horizon that is 60 s old, in case the leader has no retention period. There was a second limit: each page's scan
counted toward the duty cycle of 5%, so a scan of 1 ms allowed 25,000 deletions/s.
In one run of 24 s at 40,000 sessions/s with a retention of 4 s, p50 and p99 were 28 and 45 ms, and 52 in the worst second. It deleted 626,000 records of about 840,000 that had expired,
or 24,000/s. The run was too short to show whether that lag stays bounded.

## Catch-up

An empty member received 1.5 million UUIDv7 records. One run each.

| Variant | Time until it follows, s |
|---|---|
| Baseline | 6.8 |
| The sender reads up to 256 values in one call | 6.9 |
| Also, the receiver omits the lookup of a key that its scan has found absent | 5.8 |

Only the receiver's change is kept. The outage after a restore was not measured.

## Why the store is not sharded

One store carries the target of 100,000 sessions/s, and three coordinators have signed 140,000/s on a small tree. Every member applies every record on one thread, so more members add nothing.

| Sharding is needed from | Evidence |
|---|---|
| About 150,000 records/s with UUIDv7 IDs | An estimate: the apply is then 65% busy, and the leader's Raft thread was 43% busy at 100,000/s |
| Below 80,000 records/s with random IDs and 100 million records | The table above. [40,000/s holds](store-growth.md). |
| A store larger than one member's disk | 100,000 records/s add 1.7 TB a day |

The simplest safe design, which is not built:

- Hash the ID, without its key prefix, into 256 fixed slots that independent Raft groups own. The store's identity includes the slot map.
- Route in the server, behind `RecordStore`, since a client's stale map could sign one ID twice. A shard rejects the slots of others.
- Keep all records of a nonce in its slot, so that their joint writes stay atomic. Each shard needs its own chain, witnesses' heads and horizon.
- To grow, commit a new map for UUIDv7 IDs from a future time, and let retention drain the old shards. No record moves.
