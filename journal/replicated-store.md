# The replicated store

All figures are from `cargo run --release -p nestsig-raft --example replication_benchmark`: three
processes on loopback with TLS, one shared disk, 200-byte records, and open-loop load on a follower.
The 32 cores had a load average of 45 to 130 from other work, so latencies are mostly scheduling
delay and only alternating runs are comparable.

## Design

| Decision | Alternative, and why not |
|---|---|
| The log and the records are two databases. Only the log is synced per commit. | RocksDB serializes writes, so in one database an apply waits for the next entry's sync. |
| The leader replicates from memory while its own sync runs. | Syncing first puts two syncs in series. |
| A snapshot is the live database, merged page by page into the receiver's. | A checkpoint needs staging space, and pins erased values during the transfer. |
| An erasure first reads which keys exist, and logs only those. | With merged snapshots, replaying the erasure of a then-absent key would erase a later insert. |
| The log is purged by age. | A count gives no bound on how long an idle store keeps an erased value. |
| Dead peers are detected by HTTP/2 keep-alive. | openraft's RPC deadline is one heartbeat interval, 41 ms. |
| Applies use the record database's log, unsynced. | Without it, a backup of a killed member would lack its unflushed records. |

## Compared with the other stores

Three alternating runs of 5 s, before the message reductions below. CPU is summed over all members
and includes the load generator. The PostgreSQL column is from [its own runs](store-postgres.md),
with one server and no standby.

| | Embedded | Replicated | PostgreSQL |
|---|---|---|---|
| 4,000/s: p50 ms | 0.7, 1.0, 4.7 | 4.2, 1.9, 9.4 | 3.4, 2.8, 1.6 |
| 4,000/s: p99 ms | 3.8, 12, 15 | 15, 36, 25 | 21, 15, 6 |
| 40,000/s: p50 ms | 2.9, 8.9, 6.9 | 6.5, 23, 8.7 | 3.6, 7.1, 1.9 |
| 40,000/s: p99 ms | 14, 27, 34 | 51, 107, 34 | 26, 34, 52 |
| 40,000/s: CPU µs per record | 23, 15, 18 | 84, 49, 55 | |
| Outage after a crash | until restarted | 0.43 to 0.46 s, detection included | 0.3 s with a standby, detection excluded |

No record failed. A p99 of a few milliseconds at 40,000 records/s was not reached at this machine
load, by any store. At that rate, the largest item in the profile is RocksDB's memtable insertion.

## Fewer messages

At 4,000 single-record calls per second, the cost is per log entry, and the profile is flat: thread
wake-ups, syncs, and HTTP/2. Three alternating runs, in memory to remove the shared disk:

| Variant | CPU µs per record | p50 ms |
|---|---|---|
| Two pending operations | 437, 450, 710 | 2.0, 1.9, 1.4 |
| + the next entry carries the commit index | 434, 444, 645 | 2.4, 2.8, 1.5 |
| + four pending, at least 0.5 ms apart (chosen) | 479, 513, 430 | 2.7, 2.3, 2.6 |
| The same, 1.5 ms apart | 377, 326, 380 | 3.9, 2.8, 3.7 |

The guess that halving a follower's messages would save a third of its CPU was wrong: it saves 1% to
9%. Pacing gains only when the machine is idle enough to commit 1,800 entries per second (the third
run), and costs about 10% otherwise. It was kept because it bounds the cost at about 800 entries per
second, and four pending operations suit a longer round trip. On disk, one pending operation instead
of two saved up to 28% of CPU, but raised p50 in five of six pairs.

## Faults on the leader

The longest interval without a commit, at 4,000 records/s. No record failed.

| Fault | Outage, ms |
|---|---|
| SIGKILL | 426, 456, 454 |
| SIGSTOP | 531, 528, 450 |
| Graceful stop | 41, 24, 49 |
| Every sync takes 500 ms | 29; the leader stays |
| Writes fail with `ENOSPC` | 424 |
| Writes and syncs block | 623 |
| Every write takes 100 ms | 104 |

Disk faults were injected with a preloaded library. In the last case, the first version kept its
leader, with a p50 of 61 ms over the run: heartbeats were on time, and no apply exceeded the stall
limit. A leader that lags for most of the time now transfers leadership, which gives 4.9 ms.

| Return of a member after 2 s | Time until it is current and ready |
|---|---|
| At 4,000 records/s | 0.97, 0.47, 0.67 s |
| At 40,000 records/s | 1.3 s; 4.4 s at a load average above 100 |
| With an empty disk, 4.5 million records, at 50,000 records/s | 9.3 s; peak memory of it and the third member: 672 MiB |

None of the short runs without a fault changed leader. One run at 60,000 records/s and a load average
of 130 did within 100 s; whether by election or by the transfer above was not recorded.

## The backlog after a snapshot

In a one-hour soak, a member received 15 million records in 34 s and reported ready. It had no leader
from 2.7 to 4.4 s later, and 62 calls to it failed. There were two causes.

| Cause | Fix |
|---|---|
| The lag was the age of one unapplied entry, and restarted at zero with the next. The member was ready with 34 s of entries to apply. | The last completed measurement must be within the limit too. An unready member without a leader discards it. |
| openraft queues one apply command per commit, and its core blocks at 1,024. While the backlog was applied, new commits filled the queue, and the member answered nothing. | The limit is 262,144. |

Slow file deletion, a second snapshot and the log purge were wrong guesses. The member's status call
timed out in the reproduction, which pointed to the core. With one member down, the second cause stops
all commits; `follower_acknowledges_entries_while_its_apply_is_blocked` fails with only the first fix.

`--initial-store` with 25 million records and `--fault wipe --fault-after-s 2 --rate 4400 --batch-size 1`,
on tmpfs. Old and new ran concurrently, on four cores each. In a third pair, neither member was ready
when the run ended after 90 s.

| | Old | New |
|---|---|---|
| Losses of readiness | 3, 2 | 0, 0 |
| Longest time without a leader, s | 7.0, 5.3 | 0.15, 0.24, both before it was ready |
| Longest status call, ms | 2,000 (the timeout), twice | 311, 264 |
| From the restart to lasting readiness, s | 85, 77 | 82, 79 |

On disk with 12 cores and 15 million records, one run each, the old version lost readiness once and
the new one never.

Applying 1 MiB per write instead of 16 entries, with one prefetch for all of them, gave 80 and 77 s.
That is within the noise, so it was dropped.

Both versions had commit gaps of up to 1.2 s on tmpfs, at about the times when a memtable fills. On
ext4 the longest gap was 115 ms. RocksDB preallocates 35 MiB for each log file, which took up to 52 ms
on tmpfs and 0.5 ms on ext4 in a run without a snapshot. That this explains the long gaps is a guess.

## A stall that was not the store's

In the same soak, one minute had a p99 of 886 ms and a maximum of 1,350 ms. A graceful restart of the
leader in that minute was the wrong guess: the log grew by 818 entries in the 1.1 s of the restart,
the usual rate.

Earlier in that minute, a signer's replica was killed, and 39 ms later the witness of its other replica
was paused. A signer with reserved nonces [leaves its witness](witness-failover.md) only after 750 ms.
Of the soak's 45 witness pauses, only this one hit a signer whose other replica had a fault. The
soak's history of that minute had been rotated away, so the sessions' own times were not checked.

The fault harness with `--replicas --rate 1500 --duration-s 330 --fault-interval-ms 1500
--max-fault-ms 1500 --seed 4` on 12 cores had 722 faults and no violation:

| During | Slowest session, ms |
|---|---|
| 6 graceful restarts of the leader | 20 to 72 |
| 17 kills of the leader | 74 to 135, and once 339 |
| 7 pauses of the leader | 59 to 322 |
| All 11 stalls above 400 ms; each overlapped a witness fault and a signer fault | 429 to 1,118 |

An earlier run of that seed is void: the virtual machine was suspended for 88 s, and 13,435 sessions
were not signed after it resumed.
