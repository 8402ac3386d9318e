# Hedging, replica choice and batch size

[The batch interval](batch-interval.md) replaces the batch size and the number of hedges given here, and
[replica choice](replica-choice.md) the turns and the withdrawals by latency. The scenarios `slow` and `paused` were last in `972cbe9`.

## Problem

With 30 leaves that each delay 1% of their replies, 26% of attempts stall. The targets at 4,000
sessions/s are a p99 of 50 ms with such leaves, and with paused replicas. The first design, a
timeout, missed both. [Overtaking](#overtaking) and [gradual refills](#the-cost-of-a-withdrawal) replaced it.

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

## Overtaking

A timeout must lie well above the median, since whole batches are often slow. But a batch's replies
arrive together, so one that is missing among them shows a stall after a single round trip. TCP's
RACK detects loss in the same way. Four attempts then take four round trips instead of seven.

| p99 with slow leaves, ms, one run of 4 s each | 200/s | 1,000/s | 4,000/s |
|---|---|---|---|
| Timeout (`8655ab2`) | 40 | 40 | 94 |
| Overtaking alone | | | 83 |
| With [idle-priority nonce generation](job-scheduling.md#nonce-generation-at-idle-priority) and the limits below, on a faster host | 28 | 20 | 25 |

Overtaking alone gained little, because 36% more attempts made every attempt queue for a core.

Four mistakes needed a fix:

- Timeout hedges amplified every general slowdown, up to 1.18 attempts per session without any fault.
  They are now limited to 200 per second. If one of them is fast, it overtakes the others.
- The reordering window had no bound, and reached 45 ms after two paused replicas.
- An attempt stayed overtaken after the child in question had answered, so it was hedged while it
  waited normally for a deeper child.
- Simulator seed 9502 exhausted the budget in one fault, and sessions then failed on a stalled replica
  although its sibling was healthy. An overtaken session now gets one late hedge outside the budget.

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
latency too: see the comparison with `20f7a5f` below.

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

## The cost of a withdrawal

A trace of one pause showed the notice reaching the coordinator in 2 ms. Every level then replaced its
whole pool urgently. That drained the siblings' pools, their signers queued requests behind hundreds
of nonces, and 27 ms later a healthy replica was withdrawn too.

| Two replicas, paused 1% of the time; cumulative, runs of 10 to 12 s | p99, ms |
|---|---|
| Overtaking, pools of 150 ms | 89 |
| Pools restart at 30 ms and grow gradually; a bounded window | 65, 61 |
| **Fewer urgent jobs ahead of a signing job** | 43, 43 |

The host's speed moves that figure between 39 and 61 ms, so these variants are close to the noise:

| Variant | Result | Kept |
|---|---|---|
| Withdraw after at most 8 ms instead of 14 | 51, 48 against 39, 46 ms in one series, and with 7 ms 39, 42 against 60, 61 in another. Without faults, a fully replicated cluster had 39, 58 against 29, 40 ms. | No |
| First attempts never use stale nonces; pools grow three times slower | 64, 39; 62, 43 | No |
| Turns of 4,096 nonces | 41, 41, but one replica then carries the whole load for a second | No |
| Turns of 512 nonces | Fully replicated, with slow leaves: 140, 123 against 189, 168 ms | Yes |
| Withdraw only with three unanswered requests | The same load: 189, 168 against 212, 181 ms. It failed a simulator scenario. | No |

## Against `20f7a5f`

`20f7a5f` already has the vector back end, hedging
and replication, which were built in parallel with the main job. Zen 3, 4,000 sessions/s, three
alternating runs of 5 s:

| Commit | p50, ms | p99, ms | CPU ms per session |
|---|---|---|---|
| `20f7a5f` | 18, 17, 19 | 120, 153, 128 | 5.75, 5.75, 5.92 |
| `9c9b69c` | 26, 26, 26 | 53, 64, 90 | 4.79, 4.86, 4.91 |
