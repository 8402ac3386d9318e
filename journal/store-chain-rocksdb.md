# The chain in the embedded and the replicated store

## Problem

The [store's witnesses](store-witnesses.md) need a link in every commit, and snapshots in which values, horizon, settings and links agree. A write
must still cost one sync. A lookup must not wait for another call's sync, and must work on a full disk. The options below were compared by
reading, except where a number is given.

## Embedded store

| Question | Rejected | Chosen |
|---|---|---|
| Where are the links? | A column family: merely opening a store would add it, and 21bc6881 would then refuse a directory that was never upgraded. | The default column family, under `link/`. The first link raises the format version to 3. |
| How are they pruned? | One deletion per link, which is a minute's commits in one write. A range from 0, whose overlapping tombstones slow every read of their memtable. | One range deletion from the previous first link |
| What makes a read atomic? | A lock around the commit, which would hold lookups for a sync. Reading the settings and the horizon from disk, which makes all lookups depend on one block. | A RocksDB snapshot and the state in memory. The writer stages its update, and a counter in the batch tells a reader whether its snapshot has it. |
| What makes it durable? | Waiting for the first write, as 21bc6881 did: lookups now write nothing. | If the watermark does not cover the last recovered commit, the read-only open syncs the log first. That modifies no file. |

A RocksDB snapshot keeps an erased value alive through a compaction, so a purge first waits for the older snapshots.

`store_benchmark fill 1000000`, on four cores of a busy shared machine with the development profile, alternating:

| Store | Records/s in three runs |
|---|---|
| Without links | 120,915, 125,660, 128,342 |
| With links | 130,298, 110,637, 120,544 |

The medians differ by 4%, which is less than the runs do. The lists of written keys, which hashed every key, are gone from both.

## Replicated store

A Raft snapshot is read while writes continue, and its receiver replays the log over records that are already ahead. Whether a command
changes anything therefore differs between members, so **every command appends a link**, with the digest of the command. The snapshot carries the
settings and the links of its position, on which a conditional change of the settings depends.

| Question | Rejected | Chosen |
|---|---|---|
| When may a snapshot's receiver read? | At the snapshot's position, as before: its values are then ahead of its links. | Each page names the last entry that it may reflect, and the receiver stores that first. |
| What does a read wait for? | The entries that name its keys, as before: a follower commits its own insertions, so the snapshot would lack a completed write. The leader's whole log, on the leader: through a follower that takes up to two round trips. | The leader's whole log, which the follower commits itself once both have synced it. It stays at one round trip. |
| What does a full member read? | The applied state, which can lack a link that the witnesses hold, so that an intact store is refused. Counting such links and failing their keys. | It applies those entries in memory, since a witnessed hash proves them committed. Only keys of later entries fail. |
| How does `store recover` change the branch? | A second implementation inside Raft's initialization | `detach_store` makes the directory an embedded store, by dropping one column family. The command then initializes it again. |

## Checks

The [simulation](replication-simulation.md) applies each command once to the exact state before it, and compares every snapshot with the state of its last
link. A further client reads single members, current or not. Each safeguard was removed once:

| Removed | Failed seeds of 100 |
|---|---|
| The last entry of a snapshot's pages | 10 |
| The witnessed entries in a full member's read | 22 |
| The wait for the leader's whole log | more than 50 |

Of 1,000 further seeds, one failed, on a race that, by reading, 21bc6881 has too. A restored only voter scanned its log for a full member's read, committed
its fork, and then read its records. Only the log's position was compared with the reader's history, and the forked records won by their term. Now
both are.

`peer_withholds_last_record_of_crashed_writer` and `collection_never_asks_stale_replica_again` needed bookmarks, which children no longer
hold. Their scenarios on this store are `test_member_withholds_last_record_of_crashed_writer` and `test_unreachable_replicas_keep_member_unready`.
