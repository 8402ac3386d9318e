# Dividing 60 machines

## Questions

One machine has no tunnels and no steal time, and saturates at a quarter of these rates. These questions went to sets of 60 machines with 218 cores.

1. At `38f504b0`, which resource ends the rate near 100,000 sessions/s, and that of channel updates? Are the cores divided well?
2. Which constant of the pools, windows and frames shortens the first seconds and the tail? Do four replicas of each signer make a fault cheaper?
3. Do failovers between witnesses cause the slowest runs?
4. Do heartbeats on idle links shorten the recovery from a paused signer host?
5. Does the final code meet the four targets, and keep its promises during power losses and partitions at a high load?

The machines have one of two processors. A signer's arithmetic takes 5 to 8 µs per session on a *fast* set, and 8 to 16 on a *slow* one. The `b7b46391` of
[the earlier table](where-the-time-goes.md#after-shedding) had a fast set. Of the six sets for the first four questions, one was fast.

## The limits

| Limit | Evidence |
|---|---|
| **Three coordinators' I/O threads** | A slow set signed 38,000 and 52,000 of 100,000/s while half of the tree's cores were idle. One thread was 92% busy at 19,000/s. No function had over 9% of its profile. |
| **Then the tree's cores** | Five coordinators on a fast set signed 99.7% of 100,000/s, with groups 76% and signers 71% busy. A backlog drained at about 107,000 attempts/s. Slow sets signed 62,000 to 67,000/s. |
| **The store's serial apply, for channel updates** | At 40,000 sessions/s a fast set signed 25,600/s. Recording took 346 of a typical session's 591 ms, with half of the tree's cores idle. |
| **Steal time, for the tail** | On the set that was counted, 9 of 60 hosts lost 40 to 60% of their time. Equal runs of 7 s had a p99 of 439 to 1,650 ms. |

Of a signer's profile, 26 to 34% is vector arithmetic, and of a group's 17 to 26%. Copies take 6 to 9%, and no other function of ours over 3%.

## Decision

Five coordinators replace three. Two survivors of three would each need 50,000/s, and [one thread](coordinator-io-thread.md) reached 33,000/s here. Every member of the store applies every record, so more members do not help channel updates.

| Role | Before: hosts × cores | Now | Why |
|---|---|---|---|
| Coordinators | 3 × 8 | 5 × 6 | More I/O threads |
| Witnesses | 4 × 2 | 6 × 2 | The busiest host had as little as 8% idle time, mostly for its tunnel. |
| Groups | 22 × 4 | 4 × 4, 4 × 3, 24 × 2 | A host serves one stripe. `regions`, `east` and `west` share a host, which saves a level of tunnels. |
| Signers | 30 × 3 | 14 × 6, 2 × 5 | A sibling's load fits beside three other processes. |
| Load generator | 1 × 8 | 1 × 6 | It was 72 to 83% idle. |

Only the first row has a measured gain. The others ran on different sets.

One change to the code remains: while calls waited, a coordinator visited every round each 4 ms to count its unanswered requests. That was 5.0 and 5.5% of its I/O thread in two profiles under a backlog.
It now does so only near a link's limit. The gain is too small for these machines to show in the rate.

## What did not help

One build read its constants from a file. Runs of 7 or 8 s from idle took turns on one slow set, with five coordinators. Times are in ms.

| Variant, at 50,000/s | p99 | Groups' CPU, µs | Their frames, 1,000/s |
|---|---|---|---|
| Unchanged | 1,650\*, 1,385\*, 439, 765, 549 | 464 to 571 | 69 to 139 |
| A frame below an eighth of the usual size waits until 6 ms after the previous one | 875, 911\* | 484, 501 | 106, 118 |
| Pools for a backlog of 8,192, and windows of at least 1,024 | 471, 1,083 | 487, 482 | 134, 149 |
| Refills at normal priority | 348, 470 | 486, 475 | 127, 145 |
| Batches every 24 ms | 536, 510 | 491, 506 | 125, 132 |
| Pools of 300 ms that grow more slowly | 582, 728 | 513, 511 | 149, 144 |
| Jobs move to workers at half of the load | 358, 497 | 530, 495 | 147, 150 |
| Parents' batches merge for 5 ms | 1,240, 642, 395 | 464 to 479 | 111 to 129 |
| Refills in parts of 128 | 563, 476, 402 | 448 to 474 | 124 to 132 |
| The last two | 266, 494 | 467, 460 | 110, 115 |
| The last two, and the waiting frames | 503, 359, 806\* | 464 to 529 | 96 to 98 |
| Those three, the backlog, the windows and the refills' priority | 884, 548, 396 | 467 to 509 | 91 to 99 |

\* Some sessions were rejected.

No row leaves the range of the unchanged build. I expected a quarter fewer frames to save CPU time, since the tunnels take 21% of the groups' cores at 40,000/s and only 27% at 100,000/s.

| Attempt | Guess | Result |
|---|---|---|
| An idle-priority loop on every core | Steal time is the wake-up of halted virtual cores. | Steal fell from 36 to 13% at the coordinators, but p50 rose from 253 to 338, and 30,000 of 100,000/s were signed instead of 38,000. One run each. |
| Prefetch the keys of erasures. Also apply without the write-ahead log, and transfer leadership later. | The apply waits for lookups or its log. | Of 240,000 sessions of channel updates, 39,000 and 86,000 were missed before, 76,000 and 38,000 with the prefetch, and 8,000 and 66,000 with all three. |
| Four replicas of each signer | A paused host then stalls a quarter of the attempts. | With four pauses at 40,000/s, 1,353 sessions were rejected, against 4,149, at an equal p99 and 15% more CPU at the signers. Shedding had spread every stripe over all replicas. One run each. |
| A signer with many pooled nonces waits 200 ms for its witness, instead of 50 | Signers changed witnesses without a fault, during some of the slowest runs. | With a witness stopped for 120 ms, the slowest session took 864, 820, 787, against 1,087, 1,005, 678. With one stopped for 2 s, it took 991, 1,107, 1,099, against 890, 662, 674. |
| Heartbeats to every replica whose nonces are pooled, with several stripes | One paused host had caused 34 withdrawals over two seconds, and each empties the pools above it. | The withdrawals were as many and as spread. The slowest session took 1,262, 1,657, 811, 1,520, against 1,086, 1,451, 726, 1,227. That was with two replicas, and the 34 with four. |

## Left

- **A fault's cost is the withdrawal.** A notice names no nonces, so every ancestor drops its whole pool of that replica and hedges each attempt in flight. A paused signer host so costs 12,000 to 33,000 further attempts at 40,000/s.
  A notice that listed the affected nonces would keep the rest, but a signer's notice would have to look the same (promise 5).
- **Channel updates need a faster apply:** staging one batch while the previous one is written, or several stores.
