# Doubling the held rate

## Problem

At `972cbe9`, replicas multiplied the batches, a wide group saturated one thread, and a paused machine caused rejections at the peak.
The aim was twice the held rate in the replicated layout. Each change has its own entry: [the fan-out](fan-out.md), [replica choice](replica-choice.md),
[the batch interval](batch-interval.md), [batch gathering](batch-gathering.md), [link costs](link-costs.md) and [arithmetic](arithmetic-per-session.md).

## Result

`972cbe9` and `f909ecd` ran alternately, three times each, with the [manual's method](../docs/performance.md). A cell has both medians and their ratio.
The second and third IFMA searches began at the previous result, with steps of 6%.

| | Target | IFMA | AVX2 |
|---|---|---|---|
| Held rate, delayed replies | 1.6 | 16,000; 26,440: 1.65 | 6,620; 13,975: 2.11 |
| Held rate, held requests | 1.8 | 6,500; 12,748: 1.96 | 4,229; 5,590: **1.32** |
| Replicated, delayed replies | 2 | 13,000; 22,991: **1.77** | 6,344; 9,503: **1.50** |
| Replicated, held requests | 2 | 6,354; 11,776: **1.85** | Not measured |
| `wide.toml` | 2 | 10,590; 19,500: **1.84** | 7,500; 17,182: 2.29 |
| CPU in ms at the first rate with rejections, one run each | 0.75 | 1.01; 0.90: **0.89** | Not measured |
| Replicated CPU in ms at 4,000/s | 0.6 | 3.44; 2.23: **0.65** | 4.93; 3.19: **0.65** |
| Its p99 in ms | 1 | 13.5; 17.8: **1.32** | 25.1; 25.5: 1.02 |
| p50 in ms at 4,000/s | 0.7 | 14.1; 9.0: 0.64 | 24.2; 14.1: 0.58 |
| Its CPU in ms | 1 | 1.49; 1.70: **1.13** | 2.47; 2.66: **1.07** |

Most of the gain is from shorter queues and fewer needless attempts, and little from a cheaper session. The field multiplications alone take
0.30 ms with IFMA, a third of the 0.87 ms at 30,000/s. At 4,000/s, the batch interval trades latency against CPU, so each pair of targets met only one half.

## What got worse

- **Held requests over 10 ms links.** The p99 ratio is 2.58, 2.88 and 4.32, against 1.85 as published for `972cbe9`. Those were longer runs, and not alternating.
  An early build of the new fan-out had 1.76 and 1.84. Hedges were narrowed and the allowance was widened after it; neither was isolated as the cause.
- **The tail on 60 machines at 40,000/s.** Six alternating pairs of 8 s with delayed replies follow. In the first three, the new store held over 24 million records.

| | p50, ms | p99, ms | Attempts per session |
|---|---|---|---|
| `972cbe9` | 119, 119, 135, 119, 124, 128 | 261, 219, 288, 224, 280, 256 | 1.28 to 1.31 |
| `f909ecd` | 89, 97, 119, 87, 83, 119 | 240, 493, 510, 250, 248, 710 | 1.04 to 1.21 |

The median is lower, but half of the runs have bursts. The first guess, compactions of the larger store, did not survive the last run. An untested guess is that
one primary replica exposes every session to its machine's stalls. At 80,000/s both builds left 8% unsigned.
