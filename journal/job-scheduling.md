# Where jobs run

Groups' aggregation, which gained nothing at idle priority here, [now runs there too](fan-out.md).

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
detection was dropped. On a quieter machine, thresholds of 49% and 91% instead of 70% gained nothing.

## Nonce generation at idle priority

Nonce generation is 55% of the CPU time with the defaults, and no session waits for it. Yet a request
that woke a node often queued behind it, at each of eight hops. At 9,000 sessions/s, p99 was 180 ms
with seven cores idle. Pooled nonces now come from `SCHED_IDLE` threads.

These are runs of 3 to 6 s on 32 Zen 5 threads, of which up to five did other work.

| Step, at 9,000 or 9,500 sessions/s | p99, ms |
|---|---|
| On the I/O thread, after each reply | 180 |
| Separate threads at normal priority, pools of 100 ms | 271 |
| `SCHED_IDLE`, pools of 50, 100 and 200 ms | 210, 128, 57 |
| Pools of 150 ms, urgency decided by the coordinator | 53 |
| A later series: no yield between jobs | 531, 597 |
| **With a yield** | 80, 84 |
| The same with `SCHED_BATCH` for all other threads | 117, 57 |
| The same with jobs of 4 nonces instead of 16 | 53, 53 |

- **The first version gained nothing.** Pools of 50 ms ran low during any burst, and each group then
  asked urgently although the pools above it were full. Only the coordinator starts urgency now.
- **`SCHED_IDLE` is a small weight, not a strict priority.** Traces showed I/O threads losing 4 ms,
  one scheduler tick, in the middle of a step. A yield between jobs of 8 nonces bounds that.
- **`SCHED_BATCH` was not kept.** Its gain is near the noise, and it gives up wake-up preemption
  against other programs.
- **A shared mutex caused priority inversion.** On saturated cores a review sampled I/O threads
  waiting up to 587 ms for one. They now use only `try_lock`, and take back a job after 100 ms.
- **Exit is slower on saturated cores**, 0.5 to 2.7 s instead of 0.3 s, since every thread must run
  once more. An unprivileged thread cannot normally leave `SCHED_IDLE`, so this remains.

At 4,000 sessions/s, p99 at first became worse. Parents requested nonces in chunks, so all 30 signers
generated at the same moment.

| Refills at 4,000 sessions/s, two alternating runs | p99, ms |
|---|---|
| Inline after each reply | 19, 21 |
| Background, in chunks of 64 (one run of an earlier series) | 22 |
| Background, after each reply | 13, 14 |
| **Background, at an interval that differs per signer**: 7% less CPU than the row above | 13, 13 |

Groups' aggregation on these threads gained nothing in two series: p99 77 against 67 ms at 18,000
sessions/s, and 181, 293 against 114, 300 ms at 25,000. Halving the worker limit made it 451 and 499 ms.

Pinning each signer to a core saved 13% to 17% of the CPU time at 4,000 sessions/s, but p99 rose
from 12 to 22 ms with vector nonce generation. At 20,000 sessions/s it saved nothing.

The refill interval at first capped one signer at 18,000 to 21,000 partial signatures/s. It no longer
applies when 512 nonces are due, which restored 88,000 to 108,000.
