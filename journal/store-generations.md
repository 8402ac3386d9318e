# When a running coordinator checks its store again

## Problem

The gate checked a store at start-up and after a PostgreSQL server's start time changed. Testers found more than ten other ways in which the
records behind a running process could be replaced, or in which a bookmark was missing or forgotten.

## Generations

| Option | Result |
|---|---|
| Each store compares its own counters after each such event | Three implementations, and none sees what a peer coordinator has answered. |
| Check the bookmarks with every operation | Reads for each batch, and a round trip to the children for the peers' bookmarks. |
| **Each store counts the events after which it may be older, and the gate checks each generation** | Chosen. A store only has to count too often rather than too seldom. |

The first two were rejected by reasoning. An operation that spans two generations is repeated, because its result may come from one that was
never checked. The process's own bookmark implies those that it checked earlier, so those need no further check. That matters on a member with
a full disk, which cannot search for a position that retention has deleted.

## Answers that wait for their bookmark

| Option | Result |
|---|---|
| The coordinator that notices a loss marks the server | A peer may answer before the mark, and nobody sets it if that coordinator has died. |
| It publishes a position that no store has | That refuses the intact server too. |
| Every answer waits for its position | It holds the load, as the table below shows. But every store call then takes up to two more commits, which a disk with slow syncs cannot fit into 2 s, and lookups would stop with a blocked disk. |
| The same, with a child's acknowledgement | No record can be returned while the children are down. It is [needed](bugs/records/answer-precedes-failover-bookmark.md) wherever answers wait. |
| **Answers wait only where a correct failover can lose commits** | Chosen: PostgreSQL with `failover_is_fenced`. Elsewhere it takes a restored copy from the last 100 ms before a crash. |

If the position fails but the server still reads, as with a full disk, the answer goes out without it.

Three alternating 6 s runs at 4,000 sessions/s, with two signers on four cores of a very busy machine, signed every session in time. Their
median latencies in ms:

| Store | Without waiting | With waiting |
|---|---|---|
| Embedded | 7.0, 11.0, 10.2 | 8.5, 11.0, 9.2 (not adopted) |
| Replicated | 11.1, 21.2, 14.1 | 17.9, 40.0, 25.4 (not adopted) |
| PostgreSQL | 17.4, 9.4, 8.3 | 483.7, 13.0, 10.3 |

The runs before and after the outlier had a 99th percentile near 280 ms, so the machine was stalling then.
