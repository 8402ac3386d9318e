# An answer waits for its bookmark

## Problem

Only with `failover_is_fenced` did an answer wait until evidence of it existed outside the store, and that had exceptions. Elsewhere
[a copy without the last 100 ms](bugs/records/copy-without-last-answer-is-accepted.md) or [a damaged last commit](bugs/records/damaged-last-commit-passes-as-torn-tail.md)
let a confirmed ID be signed again.

## Design

The gate now returns a record only after a later position's bookmark is synced to `bookmark_file` and confirmed by one child. The options
were compared by reasoning, and only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| Where the position is written | In a second commit, which concurrent calls share. It also shows that the record's commit is no torn tail. | In the record's commit, which saves a sync. A position then implies earlier answers only with one write in flight, so one dead PostgreSQL connection would stall all writes. Erasures are separate calls. |
| Who holds it | The file and the fastest child, concurrently. The file survives a power loss of all nodes, and the child a snapshot of the coordinator. | A majority of the replicas: a distant site would slow every answer. A sync on the child before its reply: released children and devices cannot promise it. |
| No child is reachable | Nothing is written, and only the records that a child's bookmark covers are returned. | The file suffices once all are silent. That was built first, and [lost answers](bugs/records/disk-snapshot-undoes-answer-without-children.md). |
| Reads | An embedded store knows all its writes, and returns a covered record at once. A shared one writes a position, because the record's writer may have stopped before its own. | Trusting the writer: a repeat after `outcome_unknown` is the usual case. |
| Many children | Every replica gets each bookmark, although that is up to 500 frames a second on each link. | Only the eight fastest at once. That was built first, and [lost records](bugs/records/ninth-replica-lacks-bookmark.md). |

A position that is overdue by 250 ms gets a concurrent successor, since every answer now depends on it. Children sync their file in the
background.

## Cost

Two alternating 6 s runs at 4,000 sessions/s on `custody.toml` signed every session in time. They used debug builds on a machine with a
load average of 80, so they show only that the design is viable.

| Store | p50 before, ms | p50 after | Maximum before | Maximum after |
|---|---|---|---|---|
| Embedded | 80, 60 | 133, 98 | 222, 198 | 405, 258 |
| Replicated | 161, 150 | 274, 313 | 487, 468 | 710, 628 |

Each write, and on a shared store each read that finds a record, takes a further commit and a round trip to the nearest child. A session with a
reserved nonce took 6 round trips of 100 ms instead of 2 on a replicated store, and 4 on an embedded one, because reads whose result is no answer wait too. A coordinator writes up to 500 positions a second instead of 10, on a shared store also for lookups.
