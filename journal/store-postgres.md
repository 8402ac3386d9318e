# The PostgreSQL store

## Design

Each of eight workers owns one connection and merges all queued calls into one statement over arrays.
A conventional pool would commit once per call. Reads have their own workers, because the lookup
before each session must not wait for commits. Keys are sorted, so concurrent statements cannot deadlock.

Checking the settings at start-up is not enough. Each of these cases has a test on a real server:

| Case | Handling |
|---|---|
| A reload turns off `fsync` or `synchronous_commit` in open sessions | A settings query is pipelined after every write, at no extra round trip. |
| A cancelled wait for the standby returns success with only a warning | The connection is closed at the warning, so the call fails. |
| That row is then visible although no standby has it | With synchronous standbys, a read that finds rows commits an empty log message before it returns. |
| A former primary still answers reads after its standby is promoted | A linearizable read commits that message even if it finds no row. |
| `ON CONFLICT DO NOTHING` cannot see the concurrent row that it conflicts with | A second statement reads it. `DO UPDATE` would return it, but rewrite the row on every repeat. |

## Throughput and latency

`store_benchmark`, three alternating runs on new stores, 8 s per rate. PostgreSQL 15 ran on the same
machine and disk, over a Unix socket, with `shared_buffers = 1GB` and no standby. The machine had 32
cores and a load average of 70 to 115 from other work.

| | RocksDB | PostgreSQL |
|---|---|---|
| 4,000 records/s: p50 ms | 2.6, 1.6, 2.2 | 3.4, 2.8, 1.6 |
| 4,000 records/s: p99 ms | 16, 10, 14 | 21, 15, 6 |
| 40,000 records/s: p50 ms | 4.5, 15.0, 2.2 | 3.6, 7.1, 1.9 |
| 40,000 records/s: p99 ms | 20, 357, 15 | 26, 34, 52 |
| Saturated inserts, 1 million records: thousands/s | 99, 117, 119 | 117, 148, 99 |

No record failed. The expectation that RocksDB would be clearly faster was wrong at this size: the
difference is within the noise. PostgreSQL inserts with four processes and RocksDB with one thread.
PostgreSQL's CPU time, and its behaviour once the index exceeds memory, were not measured.

## Outages

The longest interval without a successful call, at 4,000 records/s, while another benchmark wrote to
the same disk:

| Event | Outage, ms |
|---|---|
| Clean restart (`pg_ctl -m fast restart`) | 227, 358, 488 |
| Crash and recovery (`pg_ctl -m immediate restart`) | 561, 2,131, 1,955 |
| Crash, then immediate promotion of a synchronous standby | 278, 288, 302 |

The last row excludes failure detection, which is the job of a failover manager and adds its timeout.
The embedded store stays the default because it needs no second service and bounds erasure.
