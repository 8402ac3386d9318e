# Hedging, replica choice and batch size

## Problem

With 30 leaves that each delay 1% of their replies, 26% of attempts stall. The targets at 4,000
sessions/s are a p99 of 50 ms with such leaves, and with paused replicas. **Both were missed.**

## Policies

Zen 5, 32 virtual cores, commit `9c9b69c`, `benchmarks/run.py slow paused`, one run of 20 s each.

| Model | Policy | p50, ms | p99, ms | p99.9, ms | Attempts |
|---|---|---|---|---|---|
| 1% of replies 250 ms late | off | 13 | 264 | 267 | 1.00 |
| | **sequential** | 20 | 94 | 161 | 1.36 |
| | doubling | 26 | 168 | 265 | 1.60 |
| Two replicas, paused 1% of the time | off | 13 | 212 | 231 | 1.00 |
| | **sequential** | 15 | 120 | 183 | 1.16 |
| | doubling | 16 | 156 | 225 | 1.27 |

I expected doubling to shorten the tail. It exhausts the budget of 0.6 hedges per session, and its
extra load slows every attempt. Sequential is the default.

p99 needs four attempts, so it is about three thresholds plus one attempt. An attempt takes about
11 ms when 45 processes use 19 of the machine's cores, and 50 ms would need about 5 ms.

## Avoiding a slow replica

A hedge could bypass every pool and run both rounds, at the price of a second trip. Instead, the
parent of a silent replica sends the notice that a restart also uses, and ancestors replace their
pooled nonces. I did not build the first design.

## Tuning

Zen 3 without IFMA, 32 virtual cores, 2,000 sessions/s, runs of 4 s. Without replicas, one or two runs:

| Setting | p99, ms | p99 with slow leaves, ms | CPU ms per session |
|---|---|---|---|
| **Batch interval of half the attempt latency; hedge at twice the median** | 21 | 77, 78 | 6.8 |
| Fixed interval of 2 ms | 17 | 71 | 8.1 |
| Fixed interval of 1 ms | 18 | 68 | 9.8 |
| Interval of the whole attempt latency | 38 | 144 | 5.2 |
| Hedge at 1.25, 1.5 and 3 times the median | 22, 19, 25 | 69, 90, 104 | 7.1, 6.8, 6.7 |
| Signers serve small refills at once | 21, 23 | 85, 88 | 6.9 |

The hedge factors up to 2 are within the noise. Nearer saturation the adaptive interval wins on
latency too: see the comparison with `baseline` below.

With two replicas of everything and three coordinators, three alternating runs:

| Change, cumulative | p99, ms | CPU ms per session |
|---|---|---|
| Alternate replicas per refill and coordinators per call; withdraw after 4 ms | 365 to 551 | 11.4 to 12.6 |
| Replicas take turns of 128 nonces | 355 to 645 | 11.5 to 12.7 |
| Coordinators take turns of 128 calls | 359 to 652 | 8.5 to 9.3 |
| Withdraw after 12 ms | 25 to 28 | 7.4 to 7.6 |
| The same without replica turns | 20 to 21 | 9.7 to 10.0 |

I blamed the tail on split batches, and was wrong. It came from false withdrawals: each makes all
ancestors aggregate again, which delays other replicas. A fixed 12 ms failed two simulator scenarios
that bound the cost of a real stall, so the allowance now follows the link's jitter, from 4 to 14 ms.
Isolated seconds with a p99 above 100 ms remain in replicated runs; shorter bursts of withdrawals are
the likely cause.

## Against `baseline`

`baseline` is `20f7a5f873a12ec107aeda8fcc8f39183b08921c`. It already has the vector back end, hedging
and replication, which were built in parallel with the main job. Zen 3, 4,000 sessions/s, three
alternating runs of 5 s:

| Commit | p50, ms | p99, ms | CPU ms per session |
|---|---|---|---|
| `baseline` | 18, 17, 19 | 120, 153, 128 | 5.75, 5.75, 5.92 |
| `9c9b69c` | 26, 26, 26 | 53, 64, 90 | 4.79, 4.86, 4.91 |
