# Where jobs run

## Problem

More than 40 processes may share 32 cores, yet one signer alone on a machine must use many cores.
A fixed thread count suits only one of these cases.

## Design

Jobs run on the I/O thread until the node needs 70% of a core over 20 ms, or until a job has waited
1 ms behind others. Workers come from Tokio's blocking pool, which starts threads on demand. Timers
use a `timerfd`, because Tokio's round up to a millisecond and batching delays are shorter.

## Measurements

`nestsig bench` on the 30-signer tree for 4 s, three alternating runs each. The machine had a load
average of 50 to 105 from other work, so the cluster was starved of CPU and rejected many sessions.
The thread counts are reliable. The CPU figures include start-up, and rank nothing that is close.

| Variant, at 4,000 sessions/s | Threads | CPU ms per signed session | Page faults per session |
|---|---|---|---|
| One blocking task per job | 966, 884, 908 | 2.9, 3.4, 3.1 | 21, 22, 19 |
| **Workers limited by CPU time obtained** | 225, 238, 256 | 3.1, 3.1, 3.3 | 16, 17, 11 |
| No workers | 109, 107, 108 | 2.5, 2.2, 2.7 | 8, 8, 10 |
| The limit, with mimalloc | 218, 230, 234 | 3.1, 3.4, 3.3 | 41, 44, 31 |
| The limit, with jemalloc | 236, 222, 223 | 3.2, 3.1, 3.3 | 20, 18, 18 |
| The limit, with `SCHED_BATCH` | 227, 239, 235 | 3.4, 2.3, 3.2 | 16, 10, 14 |

I assumed that a lazily grown pool would stay small. On a saturated machine no worker is ever idle,
so each job started another thread. A node now runs two workers plus two per core of CPU time that
it obtained in the last 20 ms. That cut threads by three quarters and left CPU time unchanged.

"No workers" looked best above, so I tried keeping a backlog inline whenever
`/proc/thread-self/schedstat` showed the thread waiting for a core more than 20% of the time:

| Variant, at 8,000 sessions/s | Jobs on workers | CPU ms per signed session | Frames per session |
|---|---|---|---|
| **The limit alone** | 70% | 3.0, 2.9, 3.0 | 1.9 to 2.0 |
| With contention detection | 14% to 24% | 3.0, 2.9, 3.1 | 2.7 to 3.0 |
| No workers | under 1% (the coordinator) | 2.9, 3.8, 3.1 | 3.3 to 4.0 |

The advantage did not repeat, and one run without workers failed 1,226 sessions. Contention
detection was dropped. The 70% and 1 ms thresholds are not tuned; that needs a quiet machine.
