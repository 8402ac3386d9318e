# Write intents

## Problem

A coordinator commits before it learns that its store is a fork. If that copy is then recovered, an ID that the other copy has answered has a second record: a second
reserved nonce at once, and a second signature once `repeated_erasures` is set. Three of 2,200 [simulated seeds](store-witness-simulation.md) showed it.
A recovery must find the records that followed the fork, so it needs the point of the fork, and the records of each commit after it.

## Options

All but the last were rejected by reasoning, and not built.

| Option | Result |
|---|---|
| Only ask the witnesses before each write, or require the last checkpoint in it | Two running copies both pass, and both commit. |
| A refused coordinator undoes its writes | It may crash first. |
| Withhold every closed record of a copy that may be a fork | That includes every old disk snapshot, and ends every open channel. |
| A record holds the commit count that its writer has seen | That is a lower bound. A delayed write lands arbitrarily later. |
| A link lists its keys | Exact, but it changes three stores, Raft's snapshots and the backups, and still needs evidence of confirmation. |
| A commit of its own deletes a marker after each confirmation | Twice the commits, or with a timer a second of confirmed records at risk. An idle store would write. |
| **Each insertion carries an intent, and acknowledges earlier ones** | Chosen. No store knows of it, and the simulator runs it. |

## Design

- An insertion of sessions or reservations starts with one system record: each key with 8 bytes of its value's hash, and the IDs of the intents that were confirmed since.
  The hash keeps an insertion that lost to an earlier value from discarding that value. Each run of a repeated write has its own intent, since it may have met another store.
- A key starts with its writer's confirmed position, so an acknowledgement has a higher key than its intent. A coordinator deletes the lowest 512, and only after an insertion ([why in that order](bugs/stores/backlog-of-intents-loses-sessions.md)).
  At its start, and every 10 s while the store changes, it reads all intents, and acknowledges those that nobody has.
- A lossy recovery overwrites the closed records of unacknowledged intents with the empty value, which answers `expired`. A deletion would reopen the ID if a repeated command then found no loss.
- It skips that if the copy's last state is known to be confirmed. A backup records this if a quorum holds exactly its state, and a witness keeps the fingerprints of its last 65,536 confirmed checkpoints. It saves 64.

## What no design can avoid

Take a copy just after a commit. It is the same, byte for byte, whether the original confirms that commit or a competing one. So only the witnesses can tell, and to answer for each of N past commits
they need space that grows with N. With bounded witnesses, an old enough copy must give up its last commits or risk a second answer. It gives them up, as part of the loss that the operator accepts.

## A write requires the confirmed checkpoint

A clone repeats an intent byte for byte. If its insertion takes effect on the clone's store and loses on the original, the original's coordinator confirms that intent. Should it then move to the clone's store
unnoticed, its next write would acknowledge or delete the intent there. Only the last option was built.

| Option | Result |
|---|---|
| An acknowledgement lists the losing records again | It does not cover the deletion, and the intents of other coordinators would need a read of all their records. |
| An acknowledgement names its checkpoint, which the recovery looks up | Links are pruned, and a restored copy has none. It does not cover the deletion either. |
| An intent with a losing record is never deleted | Every race between coordinators would leave a record that retention cannot delete, and that each scan reads. |
| A write requires the links of its `since` | A Raft follower often applies an entry before its leader, so its next write would wait. |
| **A write requires the coordinator's confirmed checkpoint** | Chosen. A deletion is the same request on both stores, so only the store can tell them apart. |

A store that has those links has the confirmed effect of every intent that the write names. So each run of a repeated write can be acknowledged, whichever value won. After `MissingLinks` the coordinator checks the store,
and repeats the write if the links were merely pruned. A store never loses a commit while it is open, so RocksDB and Raft's leader check their links in memory before the commit, and the log is unchanged.
PostgreSQL looks up at most 32 rows in the statement that it already runs. No store takes another round trip; the effect on the rate was not measured.

## Cost

One more entry per insertion, of about 50 bytes per record with a UUID, and one commit per 512 insertions. It is inline in RocksDB, since the deletion of a separate value would make a purge rewrite its file.
An insertion is limited in entries and bytes, so that it is [one commit](bugs/stores/split-insertion-omits-sessions.md) with its intent.

`2128b08d`, which has many other changes too, ran alternately with `20c0f02e`: 15 s of ordinary sessions at 4,000/s on `large.toml` with delayed replies, on 32 threads without IFMA.
Every session was signed in time. Steal time was up to 14% in the first two pairs and 0% in the third. Times are in ms, and CPU is per session. The highest rate was not measured.

| Store | p99, `20c0f02e` | p99, `2128b08d` | CPU, `20c0f02e` | CPU, `2128b08d` |
|---|---|---|---|---|
| Embedded | 32, 34, 24 | 26, 34, 25 | 3.35, 3.45, 3.17 | 3.26, 3.44, 3.19 |
| Replicated, with two replicas of each node | 53, 49, 30 | 43, 41, 29 | 4.16, 4.22, 3.83 | 4.02, 3.99, 3.72 |
| PostgreSQL on the same machine, default settings | 39, 41, 27 | 41, 36, 27 | 3.35, 3.41, 3.09 | 3.42, 3.43, 3.20 |
| The PostgreSQL server itself | | | 0.105, 0.111, 0.096 | 0.122, 0.125, 0.118 |

Only that server's CPU rose clearly, by 13 to 23%, which includes the encrypted values. One embedded run of `2128b08d` had a p99.9 of 84 ms, against 28 in its pair.

## Tests

`durability/forks.rs`, `check_required_links` on every store, and `test_recovered_fork_returns_second_value`. Both checkers of the simulator have lost their excuses for this bug, and it finds a recovery that sees no intents. 6,200 seeds of `store_history` passed with intents alone, and 4,200 with the required links.
No seed has reached the clone's intent, so two tests in `forks.rs` construct it.
