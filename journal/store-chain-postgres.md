# The hash chain on PostgreSQL

**Problem.** [Store witnesses](store-witnesses.md) need a link in every commit, and snapshots that are totally ordered. Any number of
coordinators commit to PostgreSQL at once, and one may be lost inside a transaction. Before, the back end judged promotions
itself, from timelines, standby names and start times. That refused ordinary events, and still missed a copy without a new timeline.

## Links

A model's SQL prototype chose the number of streams, on PostgreSQL 15 with four shared cores, 12 connections and 200 records per commit.
All 4,397 checkpoints that it read after `COMMIT` were ordered. Of those read before it, 3,657 were not.

| Records/s, two runs of 4 s | No links | 32 streams | 1 stream |
|---|---|---|---|
| Local sync | 254,000–259,000 | 197,000–199,000 | 158,000–163,000 |
| Locks held 5 ms longer, as by a standby | 231,000–250,000 | 197,000–199,000 | 32,000 |

The store differs from the prototype. These alternatives were rejected by reasoning, without a measurement:

| Choice | Alternative | Reason |
|---|---|---|
| Links are rows of `nestsig_records` | Tables for heads and links | A restore of the records' table alone would keep the chain, and go unnoticed. New tables also need `CREATE`, grants and an entry in publications. The upgrade now only raises the version. |
| Advisory locks, and inserts only | A row per head, with `FOR UPDATE SKIP LOCKED` | During a `pg_dump`, every snapshot would walk through all versions of each head. |
| A commit waits if all 32 streams are locked | Abort and repeat | The holder of a stream waits for no other lock, so there is no deadlock. |
| Pipelined statements, which pass the digest in a local setting | A stored function | It needs no privilege, and no lock is held during a round trip. |
| A row records where pruning ended | Scan from each stream's start | A large table is rarely vacuumed, so dead index entries accumulate. |

The stream with the lowest sequence number goes first, because a witness that holds a lost link catches up only once that stream has passed it.
Every write holds a shared lock, which a change of the branch or the horizon takes exclusively. The periodic advance of the base does not.

**Standbys.** A cancelled wait makes a commit visible before a synchronous standby has it. If the witnesses then got it, a correct failover
would be refused. So a snapshot is followed by a *barrier*, an empty commit that waits for the standby. A write omits it if its snapshot
shows only its own commit and those that were visible before. Under concurrent writes, most need it.

## Cost

`store_benchmark --postgres-url URL load --rate RATE`: open loop, a read and an insert of 16 records per call, without witnesses. The
optimized debug build and PostgreSQL 15 shared four cores of a 2.8 GHz Xeon, and the disk with a busy machine. The builds alternated, in three runs of 20 s
each. No record failed. The earlier back end wrote no positions here, so it cost more in a coordinator.

| Records/s | Standby | p50 before | p50 with links | p99 before | p99 with links |
|---|---|---|---|---|---|
| 4,000 | none | 1.7–2.0 ms | 2.5–2.7 ms | 2.6–3.0 ms | 3.7–4.2 ms |
| 25,000 | none | 1.4–1.7 ms | 3.2 ms | 5.2–6.5 ms | 9.4–9.7 ms |
| 25,000 | synchronous, on the same cores | 2.0–2.7 ms | 6.4–7.5 ms | 9.4–31.7 ms | 21.1–24.4 ms |

The first version found the 32 heads with backward index scans, twice per commit. `pg_stat_statements` gave these means in one run of 5 s each at 25,000 records/s:

| Statement | Before links | First version | Change | Afterwards |
|---|---|---|---|---|
| Insert, with the digest | 0.20 ms | 0.29 ms | None | 0.39 ms |
| Lock a stream | | 0.28 ms | The client orders the streams by its latest snapshot. | Under 0.1 ms, without standbys |
| Snapshot | | 0.33 ms | Scan forward from the known link, and return all links in one row. | 0.29 ms |

The unchanged insert shows the noise. The guess that backward scans dominate the snapshot was wrong: the 32 descents and the second read of the records remain.
The median was 3.1 ms before both changes and 3.3 ms after, so neither has a measured effect on latency.
At 80,000 records/s the first version was saturated, with a p50 of 212 ms against 13 ms. That rate was not measured again.

## Servers

The store takes any server that is not in recovery, and keeps all connections on it. It moves to another one if the witnesses refuse it or it cannot commit.
It looks for that server on a separate connection, since dropping its connections would make a store with one host alternate between refused and unreachable.

| Script | Symptom of 21bc6881 | Cause, now deleted |
|---|---|---|
| `self_promoted_primary_is_refused` | After Patroni's restart, nothing was served until `store recover`. | Only a recorded standby could have a new timeline. |
| `wal_archiver_blocks_start` | A coordinator did not start beside Barman. | Every replication client with an unknown name counted as a standby. |
| `read_only_database_blocks_lookups` | Lookups answered `overloaded`. | Connections required `target_session_attrs=read-write`. |
| `unanswered_address_stops_fenced_store` | A healthy tree of devices signed nothing. | An unknown address counted as a holder of bookmarks. |

The first three are tests of `test_postgres_needs_no_operator.py`, and the last is `test_unanswered_address_stops_store.py`.
The URL now also takes libpq's `keepalives_count`, `client_encoding` and `fallback_application_name`.

## Coordinators

Membership was an advisory lock, so a disconnected coordinator looked like none, and [its reservations were recorded as lost](bugs/reservations/restart-beside-paused-peer-loses-reservations.md).
Statuses went through `NOTIFY` on an extra connection. One stuck listener on the server fills that queue, and then even a lone coordinator
silently gave no verdict (`full_notify_queue_stops_verdicts`). A connection limit had the same effect.

Each coordinator now has a row. While it has peers, it writes its status there 20 times a second without a sync, and reads theirs, on the read pool.
A lone one only reads, 5 times a second. `test_postgres_limits_stop_verdicts.py` covers both faults.

| Rejected | Reason |
|---|---|
| A warning | Verdicts would still end. |
| `NOTIFY`, with rows as a fallback | Two mechanisms, of which one rarely runs |
| A new row per status | Only a vacuum reclaims those. Updates of one row are pruned within their page. |

**Cost.** A status arrives up to 50 ms later. A new coordinator waits 1 s if there are others. A retired one must be removed with `store coordinators --remove`,
and one whose host name changes needs `store.member_name`. A long `pg_dump` keeps every version of the status rows meanwhile; that was not measured.

## Open

In one of three runs of `test_other_schema_prevents_blame`, beside three other scenarios and several builds, two of five sessions with a dead signer answered
`outcome_unknown` with the right culprit. Recording has 200 ms there. In 50 further sessions it ended within about 20 ms. A stall of the shared disk is likely, but was not observed.
