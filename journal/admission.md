# Rejecting only what has waited

## Problem

At `972cbe9`, admission predicted each call's latency from a delivery rate. A rate measured during a stall or a light load
was taken for capacity, so calls were rejected with most cores idle. A repeat of a signed session got `overloaded`,
reservations bypassed the windows, and one call with a short timeout set the window for all.

## Decision

How much work a stage holds, and which calls are given up, are now separate. A window bounds the first. Only observed
waiting decides the second, as in CoDel. [Architecture](../docs/architecture.md#overload) has the rules.

| Window | Assessment |
|---|---|
| Rate times horizon, corrected by the worst latency (`972cbe9`) | The baseline below. Its horizon came from the latest call. |
| Delay-based, after LEDBAT | A prototype grew to twelve rules and signed 1,096/s against 1,608/s on 2 cores. |
| **What the stage delivered in its last horizon of busy time** | No correction by the queue's latency. Each call brings its own horizon. |

## Measurements

`large.toml` on 2 cores, 8,000 sessions/s offered for 10 s, one figure per run. Other jobs loaded the machine's remaining cores.

| Variant | Signed per second, 2 s | Signed per second, 200 ms | `outcome_unknown`, 200 ms |
|---|---|---|---|
| `972cbe9` | 2,142; 2,200 | 1,561; 1,709 | 8,395; 11,935 |
| **Chosen** | 2,310; 2,759; 2,788 | 1,641; 1,736; 2,213 | 0 to 217 |
| A standing flow refills each free slot at once | 2,544 to 2,649, with up to 1,064 unknown | 1,531 to 2,131 | |

The first two rows also differ in the cost per session, so they do not isolate admission.

| Parameter | Result with 200 ms | Choice |
|---|---|---|
| Horizon of 30% of the call's time | 276/s against 958/s: the batches no longer pay their fixed cost | 40%. From 40% to 70% there was no difference. |
| Pools hold 1.5 windows of nonces | 1,340/s against 1,526/s | One window |
| A window grows 16-fold per horizon | From idle to 10,000/s, p99 of the first 250 ms is 47 to 58 ms against 69 to 76 | 4-fold. At 8-fold the simulator's overload tests failed. |

## What failed

| Guess | Result | Change |
|---|---|---|
| One window per child serves sessions and reservations | Cheap reservations enlarged it, and a slow device then signed only 385 of a burst of 400 | One window for each |
| A window starts anew after every outage | 1,426 sessions of an intermittent subtree were rejected or named nobody | A stall counts as the longest gap that is no stall |
| That gap is one latency | The simulator's windows overestimated the rate | Twice the latency plus 100 ms |
| The rate is averaged over one horizon | With 200 ms the window followed a signer's phases of signing and refilling, from 4 to 35. The simulator signed 78 to 87% of its capacity. | Over at least 250 ms: 93 to 96% |
| The window needs no latency | With a leaf that holds every request for 1 s, it shrank in each round trip, and 1,151 of about 1,800 calls at 300/s were rejected | The minimum latency since the last stall extends the horizon |
| The children's windows protect the coordinator too | A simulated coordinator that is bound by its arithmetic signed 28/s of a possible 300 | A window for the arithmetic: at least 270/s |
| Hedges stop by themselves under overload | 1.24 attempts per session without a fault | None behind a queue of 150 ms: 1.00 to 1.03 |

## Open

With replicas and timeouts of 200 ms, 5 cores sign 1,000 to 2,400 sessions/s under overload, against 4,000 to 4,800 with 2 s.
Horizons from 40% to 70%, batch intervals of 32 ms and a longer wait in a standing flow do not help. The likely cause is the fixed cost of a batch, which a small window cannot spread.

Idle pools shrink only as fast as their rate estimate decays. With a nonce quota that one pool can fill, such as the simulator's 896,
a coordinator that has just finished a burst delays its peers by up to a second.
