# Dividing 60 machines

## Questions

One machine has no tunnels and no steal time, and saturates at a quarter of these rates. These questions went to sets of 60 machines with 218 cores.

1. At `38f504b0`, which resource ends the rate near 100,000 sessions/s, and that of channel updates? Are the cores divided well?
2. Which constant of the pools, windows and frames shortens the first seconds and the tail? Do four replicas of each signer make a fault cheaper?
3. Do failovers between witnesses cause the slowest runs?
4. Do heartbeats on idle links shorten the recovery from a paused signer host?
5. Does the final code meet the four targets, and keep its promises during power losses and partitions at a high load?

Most sets have one of two processors. A signer's arithmetic takes 5 to 8 µs per session on a *fast* set, and 8 to 16 on a *slow* one. The `b7b46391` of
[the earlier table](where-the-time-goes.md#after-shedding) had a fast set. Of the six sets for the first four questions, one was fast.

## The limits

| Limit | Evidence |
|---|---|
| **Three coordinators' I/O threads** | A slow set signed 38,000 and 52,000 of 100,000/s while half of the tree's cores were idle. One thread was 92% busy at 19,000/s. No function had over 10% of its profile. |
| **Then the tree's cores** | Five coordinators on a fast set signed 99.7% of 100,000/s, with groups 76% and signers 71% busy. A backlog drained at about 107,000 attempts/s. Slow sets signed 62,000 to 67,000/s. |
| **The store's serial apply, for channel updates** | At 40,000 sessions/s a fast set signed 25,600/s. Recording took 346 of a typical session's 591 ms, with half of the tree's cores idle. |
| **Steal time, for the tail** | On one slow set, 9 of 60 hosts lost 40 to 60% of their time. On another, equal runs of 7 s had a p99 of 439 to 1,650 ms. |

Of a signer's profile, 26 to 34% is vector arithmetic, and of a group's 17 to 26%. Copies take 6 to 9%, and no other function of ours over 3%.

## Decision

Ordinary sessions get five coordinators instead of three. Two survivors of three would each need 50,000/s, and [one thread](coordinator-io-thread.md) reached 33,000/s here. Every member of the store applies every record, so I expected five to change nothing for channel updates. [They are worse](#the-final-code).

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

These variants were switches of a few lines each, in builds that read their constants from a file, and are not in the history. Runs of 7 or 8 s from idle took turns on one slow set, with five coordinators. Times are in ms.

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

## The final code

**All four targets are missed.** These runs of `afb7d961` had a fast set, the second such one of eight. The slow leaves delay their replies, and no signature was invalid.

| Target | Result, with five coordinators unless stated |
|---|---|
| 40,000/s, p99 within 100 ms | p99 was 231, 169 and 321 ms, and 246 with three coordinators. At 4,000/s for 30 s it was already 108. |
| 100,000/s for ten minutes, all within 2 s, p99 within 250 ms | 99.43% of 60.0 million were signed in time, and p99 of all was 1,224 ms. 552 of the 600 seconds missed none. The last minute signed 99,979/s. |
| The same with faults | 94.4% of 10.8 million in 108 s. The three faults of signers' hosts were the worst, with 95,000 to 161,000 missed each. At 50,000/s, all 5.4 million were signed, the slowest in 1,574 ms. |
| Channel updates at 40,000 sessions/s, all within 2 s | 45%, and 75% with three coordinators. Three signed all of 20,000/s, and 91% of 30,000/s. Five signed 97 and 91% of 20,000/s. |

Ten minutes leave 13 GB of records on each member, and the load generator needed over 9 GB of memory. The default Raft log would add about 12 GB, which these disks lack, so that run had `log_retention_s = 30`.
So had the other runs with five coordinators and without faults, except the one that signed 91% of the updates. With three coordinators, a fourth host of theirs generated the load.
A power loss dropped unsynced writes. At 50,000/s, the paused coordinator was the store's leader. A run of 20 s at 80,000/s missed 2.4% without an injected fault, and its first unknown outcome named one signer.

| Times in ms; coordinators in parentheses | 40,000 (5) | 100,000 (5) | 100,000 (3) | Channels 20,000 (5) | Channels 20,000 (3) | Channels 40,000 (3) |
|---|---|---|---|---|---|---|
|---|---|---|---|---|---|---|
| Signed and verified per second | 40,044 | 99,254 | 89,401 | 19,813 | 20,011 | 31,995 |
| Not signed within 2 s, % | 0 | 0.59 | 11 | 2.6 | 0 | 25 |
| Signed: p50, p90, p99, maximum | 66 / 101 / 169 / 307 | 302 / 700 / 1,179 / 1,709 | 568 / 1,005 / 1,471 / 2,075 | 595 / 1,528 / 2,638 / 3,749 | 212 / 340 / 490 / 662 | 1,228 / 1,866 / 2,925 / 5,006 |
| Least latency, and signed p50 ÷ it | 14 / 4.6 | 14 / 21 | 15 / 39 | 14 / 42 | 15 / 15 | 15 / 84 |
| Arithmetic limit of coordinators, groups, signers, 1,000/s | 3,701 / 1,002 / 454 | 3,701 / 1,002 / 454 | 2,287 / 1,002 / 454 | 3,701 / 1,002 / 454 | 2,287 / 1,002 / 454 | 2,287 / 1,002 / 454 |
| Network limit of groups, 1,000/s | 249 | 254 | 244 | 155 | 152 | 167 |
| Phase batch: typical, slowest 1% | 6.2 / 7.4 | 6.8 / 8.1 | 15 / 30 | 6.4 / 6.5 | 6.4 / 8.1 | 13 / 15 |
| Phase lookup: typical, slowest 1% | 0.8 / 2.3 | 3.6 / 7.8 | 39 / 111 | 6.9 / 8.9 | 6.1 / 15 | 37 / 40 |
| Phase admission: typical, slowest 1% | 0.0 / 0.4 | 2.4 / 404 | 16 / 202 | 1.7 / 118 | 0.1 / 1.0 | 59 / 561 |
| Phase preparation: typical, slowest 1% | 1.5 / 3.0 | 6.0 / 16 | 46 / 113 | 4.7 / 12 | 6.4 / 16 | 36 / 53 |
| Phase tree: typical, slowest 1% | 41 / 122 | 136 / 284 | 267 / 517 | 61 / 169 | 69 / 178 | 176 / 249 |
| Phase verification: typical, slowest 1% | 0.9 / 4.1 | 3.8 / 14 | 47 / 91 | 1.8 / 3.2 | 4.2 / 12 | 22 / 59 |
| Phase recording: typical, slowest 1% | 14 / 29 | 131 / 484 | 130 / 219 | 355 / 859 | 54 / 78 | 329 / 1,282 |
| All phases: typical, slowest 1% | 64 / 168 | 290 / 1,219 | 560 / 1,283 | 437 / 1,176 | 147 / 308 | 671 / 2,259 |
| Store commit: p50, p99 | 0.8 / 6.6 | 1.4 / 18 | 2.9 / 48 | 1.6 / 23 | 3.3 / 24 | 3.6 / 46 |
| Coordinators: computing, kernel, other, steal, disk, idle, % | 22 / 9 / 14 / 10 / 2 / 43 | 34 / 10 / 14 / 6 / 1 / 35 | 35 / 7 / 11 / 21 / 2 / 25 | 33 / 9 / 12 / 7 / 1 / 39 | 41 / 8 / 15 / 9 / 2 / 25 | 50 / 8 / 11 / 1 / 1 / 29 |
| Coordinators: CPU µs, KB sent per session | 219 / 1.2 | 130 / 1.1 | 82 / 1.2 | 611 / 2.3 | 429 / 2.3 | 323 / 2.1 |
| Coordinators: busiest I/O thread runs, queues, % | 54 / 8.4 | 60 / 15 | 85 / 10 | 46 / 14 | 59 / 26 | 60 / 23 |
| Busiest Raft thread, disk, % | 59 / 34 | 50 / 21 | 30 / 79 | 37 / 17 | 46 / 61 | 32 / 31 |
| Groups: computing, kernel, other, steal, disk, idle, % | 18 / 5 / 21 / 8 / 0 / 48 | 32 / 8 / 26 / 5 / 0 / 29 | 29 / 7 / 23 / 8 / 0 / 33 | 18 / 5 / 21 / 6 / 0 / 50 | 18 / 5 / 22 / 7 / 0 / 48 | 23 / 5 / 19 / 4 / 0 / 49 |
| Groups: CPU µs, KB sent per session | 423 / 28 | 303 / 27 | 315 / 28 | 865 / 45 | 918 / 46 | 667 / 41 |
| Groups: a pool is empty, % of time (spread) | 0.0 / 0.0 / 4.5 | 12 / 41 / 56 | 39 / 65 / 76 | 0.0 / 4.3 / 17 | 0.0 / 4.2 / 8.3 | 5.9 / 24 / 28 |
| Signers: computing, kernel, other, steal, disk, idle, % | 22 / 3 / 14 / 11 / 0 / 50 | 42 / 6 / 16 / 9 / 0 / 27 | 41 / 6 / 14 / 12 / 0 / 28 | 22 / 3 / 12 / 7 / 0 / 56 | 23 / 4 / 13 / 14 / 0 / 46 | 29 / 4 / 11 / 10 / 0 / 45 |
| Signers: CPU µs, KB sent per session | 563 / 7.1 | 455 / 6.9 | 481 / 7.3 | 1,151 / 7.3 | 1,233 / 7.5 | 924 / 7.2 |

[The method](where-the-time-goes.md#how-it-is-counted) is the earlier table's.

- **The roofline at 100,000/s is the tree's cores.** Arithmetic alone allows 454,000/s, and the network 254,000/s. But the tunnels and steal time take 25 to 31% of those cores, and a session costs 758 µs there, against 280 of arithmetic.
  With 27 to 29% idle, the ceiling is about 140,000/s if no host were slower than another. A backlog of one second then drains in 2.5 s at best.
- **At 40,000/s, half of the cores are idle.** The least latency is 14 ms, and the tree has 122 of the slowest sessions' 168 ms, since each level waits for its slowest host.
- **Channel updates wait for the store.** Recording takes 355 ms with five members and 54 with three. The guess is that five lose the follower's path of one round trip, and write more and smaller entries. It was not isolated.
- **The store's leader changed often.** In the ten minutes, a leader found its database slow and transferred its role 88 times. Its cost was not measured.

### Promises

A set without AVX-512 ran five coordinators and three signer replicas with shared reservations, at 15,000 ordinary sessions/s and 4,000 as channel updates, for 92 s. The store's leader, a host of signers, one of groups, one of witnesses and
then all coordinators lost power. A site was cut off, and so was one coordinator in one direction. That site had two of the store's four witnesses, so nothing was signed during its 5 s. The signers' power loss left about 3,300 sessions unsigned, and the four other faults of one host none.

| Check | Result |
|---|---|
| [The independent check](independent-check.md), with its own client and samples of both histories | No violation in 289,263 calls. Everything was read back after the last power loss. |
| `nestsig-faults check` on all 1,378,622 ordinary sessions and their lookups, with the captures of one signer's three replicas | No wrong signature, lost record or reused nonce. It flagged 4,381 answers between 2,040 and 2,540 ms, during the site's partition and the coordinators' restart. That is the client's grace period, which it allows only with a file of faults. |
| The same on the channel updates | **It cannot judge that history,** which lacks the erasures and the completions' partial signatures, and flagged every update. A direct comparison found each of the 298,698 results unchanged or erased (149,109, for 149,349 updates), and no record of a rejected session. |

## Left

- **`nestsig-faults check` should read the history of `bench --channel-updates`.**
- **A fault's cost is the withdrawal.** A notice names no nonces, so every ancestor drops its whole pool of that replica and hedges each attempt in flight. A paused signer host so costs 12,000 to 33,000 further attempts at 40,000/s.
  A notice that listed the affected nonces would keep the rest, but a signer's notice would have to look the same (promise 5).
- **Channel updates need a faster apply:** staging one batch while the previous one is written, or several stores.
