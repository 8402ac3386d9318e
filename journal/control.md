# Admission, blame and hedging as controllers

[Rejecting only what has waited](admission.md) and [the coordinator as tasks](coordinator-tasks.md) replace this design, which ended at `972cbe9`.

## Problem

At `9d3e81e`, a pause of the coordinator or an overload recorded failures that named healthy subtrees, and
throughput could fall to nearly zero. Admission ignored deadlines and was shared by all trees, and every expiry counted
against a child unless an exception applied. The coordinator and the fan-out had 41 `Duration` constants; they now have 19.

## Method

The code was first moved into explicit state machines, with the simulator's traffic unchanged. The controllers then
replaced the heuristics in one step, so there is no figure for each alone. All real-process figures come from single runs on a 32-core
machine that other jobs kept at a load average of 60 to 100.

A limit on accepted calls cannot both admit a cold start at the peak rate and protect a small deployment. Sessions are
therefore accepted freely until a queue shows, and a window per child keeps the excess out of the tree.

## What went wrong

| Guess | Result | Change |
|---|---|---|
| A second of silence proves a fault | 5 of 100 seeds failed, 4 by blaming a leaf with a backlog | Three seconds after an overload |
| The replies after a stall measure capacity | The fault harness saw rejections at 200/s, and no culprit for a second fault | A stall is followed by a second without rejections, and a drained backlog is forgotten |
| A lone request measures the minimum latency | Mostly lower simulated throughput with timeouts of 200 ms | Only a jump without a backlog raises the minimum |
| Attempts can start as soon as a slot is free | On 2 cores at 8,000/s offered for 5 s, 304 sessions were signed with 200 ms and 5,257 with 2 s | A full window drains by half: 1,416 and 7,812 |
| A slow leaf's rate is its capacity | With replies 600 ms late at 1,500/s, 16,307 of 29,943 sessions were signed | The limit is four times higher while a long latency has no queue in it: all were signed |
| The mean rate sizes the window | On 2 cores with 200 ms, the window stayed too small to pay for its batches | A correction follows the worst latency |

`large.toml` on 2 cores, 6,000 sessions/s offered, in sessions signed in the third and fourth second:

| Correction | 200 ms | 2 s |
|---|---|---|
| None | 159, 143 | 2,890, 1,657 |
| Worst latency within 1.125 horizons, falling 8 times as fast as it rises | 319, 411 | 1,887, 2,274 |
| Within 1.5 horizons, falling twice as fast | 918, 926 | 1,936, 1,988 |

The last loses a quarter of the simulated capacity at 200 ms. It was chosen all the same, since the simulator has no cost per batch.

## Open

- With 200 ms, the simulator signs 75 to 90% of the capacity, by the setting, and real processes on 2 cores far less.
- About one seed in 400 still blames a node that an overload keeps silent for a session's whole time.
