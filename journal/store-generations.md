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
| Every answer waits for its position | A second commit on every store, and lookups would stop with a blocked disk, which they survive today. |
| The same, with a child's acknowledgement | No child acknowledges bookmarks, and no failure could be recorded while the children are down. |
| **Answers wait only where a correct failover can lose commits** | Chosen: PostgreSQL with `failover_is_fenced`. Elsewhere it takes a restored copy from the last 100 ms before a crash. |

If the position fails but the server still reads, as with a full disk, the answer goes out without it.
