# Evidence that a store is complete and current

The rule that a later branch voids bookmarks was replaced by [store-accepting-loss](store-accepting-loss.md), and the interval of 100 ms by
[store-answer-after-bookmark](store-answer-after-bookmark.md).

## Problem

A truncated manifest, a missing directory, an older copy, a lagging PostgreSQL standby and a second primary
each let an acknowledged session ID be signed again. All evidence about a store was in the store.

## Positions

| Option | Result |
|---|---|
| Commit number, Raft index and PostgreSQL LSN | Three implementations. An older copy reaches the number again through blank Raft entries, checkpoints, or failures that it records while its children are unreachable. |
| PostgreSQL timeline and LSN | A correct failover also changes the timeline, and the fork point is in a history file that an ordinary role cannot read. |
| A counter record per coordinator | A delayed duplicate of an overwrite could lower it, and refuse a good store. |
| **A write-once record per position** | Chosen. Presence proves the whole prefix and no fork can recreate it. It needs only `get` and `insert_if_absent`, so one gate serves all stores, and members of 9d3e81e replicate it. It costs up to ten small commits a second. |

The first three were rejected by reasoning, not built. The branch is a time, because a store created on an
empty disk has no predecessor to count from. That alone would accept any store created later, so a
deployment marks each branch that it uses with a fingerprint of its key.

An idle coordinator knows nothing of what another has acknowledged, and clients turn to it exactly when the
other refuses a lagging standby. It therefore collects bookmarks again whenever the server's start time changes.
Fencing cannot be checked from a client, so settings that need it are refused unless the operator declares it.

## Completeness of RocksDB

Marker keys that each write replaced missed the loss of a store's first table file. Each write now stores its
number and merges 1 into a count, which any gap leaves short.

We assumed that `atomic_flush` ties the count to the other column families. The damage sweep disproved that in
its first run: recovery writes one manifest record per column family, and a truncation kept the count but lost
the values. Start-up now ends with a counted write, an atomic flush and another counted write. A store of
9d3e81e has no count, so it is checked for unlisted table files and for a gap between its tables and its log.

## Cost

Three alternating 8 s runs at 2,000 sessions/s on the 30-leaf tree, on a busy machine, gave these µs of coordinator
CPU per session: 322, 255 and 363 at 9d3e81e, and 269, 261 and 354 at 42ce266, which has other changes too.
