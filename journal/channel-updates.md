# Channel updates

## Problem

A channel update is a reservation, two counterparty sessions and an erasure. At `972cbe9`, sessions with reserved nonces collapsed at 10,000/s on 60 machines
that signed 60,000 plain sessions/s. `nestsig bench --channel-updates` now sends that workload.

## Decision

Reservations, claims and erasures [share batches](batch-interval.md#channel-updates) and [wait for a slot](admission.md), and the
[counterparty's arithmetic](arithmetic-per-session.md) is batched. An update needs three trips down the tree for its two sessions, so it cannot exceed
two thirds of the plain rate where trips dominate. It also waits for linearizable reads and a claim's write, which a plain session does not.

## Result

Commit `f909ecd` with IFMA and delayed replies, single runs.

| | Target | Measured |
|---|---|---|
| Held rate ÷ that of plain sessions | 45% | **42%**; replicated **33%** |
| Replicated at 4,000/s: the slowest call's p99 ÷ that of plain sessions | 2 | 41.2 ÷ 18.3 ms = **2.25** |
| 60 machines, all signed within 2 s | 20,000/s | Met for 15 s with four group replicas. With two, and the store on another volume, 1.7% were unsigned and 72 nonces lost. |

The first run on 60 machines collapsed because [cancellations multiplied](fan-out.md#what-went-wrong).

## Rejected: aligning the rounds after their lookups

Three coordinators release their batches together, but a counterparty session's linearizable lookup ends at a different time at each. A variant
held those rounds until half an interval after the next aligned time. It saved about 6% of the CPU and lengthened the tail at 4,000/s. Two alternating runs, replicated:

| Sessions/s | Slowest call's p99, ms | With the variant | CPU, ms | With the variant |
|---|---|---|---|---|
| 4,000 | 57, 51 | 63, 71 | 4.15, 3.64 | 3.73, 3.55 |
| 8,000 | 75, 96 | 76, 79 | 2.70, 2.78 | 2.63, 2.46 |
