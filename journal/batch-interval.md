# The batch interval, hedges and channel updates

## Problem

Every batch costs a frame per link in each direction and a wake-up of every node. At `972cbe9`, the interval grew to
24 ms at 8,000/s without any queue, three coordinators sent three streams of batches, and reservations and claims each travelled alone.

All figures are single runs of `large.toml` with the IFMA back end, while other jobs loaded the machine's remaining cores.

## The interval

With a fixed cost per batch and a cost per millisecond of waiting, the best interval grows with the square root of the rate.
It is 0.1 ms × √rate, from 2 to 10 ms, and at least a part of the attempts' queuing delay.

| Part of the queuing delay | p50 and p99 at 10,000/s, ms | The same at 4,000/s with replicas |
|---|---|---|
| A half or a quarter | 59, 133 | 23, 46 |
| A sixteenth | 30, 49 | 18, 28 |

A long interval causes part of the delay that lengthens it. An eighth was chosen, so that batches still grow on a saturated machine.

Three coordinators size the interval by their total rate, and release their batches at the same wall-clock times.
They round it to 3, 6, 12 or 24 ms, so that unequal intervals still coincide. That needs no extra hop, unlike forwarding every call to one leader. The alignment's own gain was within the noise: 2.86 to
2.98 ms of CPU per session at 4,000/s, against 2.99.

## Hedges

Each leaf holds 1% of its requests. A cell has p99 and CPU per session, both in ms.

| Attempts per stage | 1,000/s | 4,000/s | 7,000/s | 10,000/s | Attempts per session |
|---|---|---|---|---|---|
| 1+3 | 14.7, 6.9 | 40, 2.49 | 107, 1.84 | 453, 1.52 | 1.8 |
| 1+2 | 13.9 | 38 | 64 | 362 | 1.56 |
| 1+1+2 | 16.7, 6.0 | 43, 1.93 | 67, 1.56 | 213, 1.34 | 1.37 |

1+3 is used while attempts take at most twice their minimum, which shows spare capacity, and 1+1+2 otherwise.

## Channel updates

An update is a reservation, two counterparty sessions and an erasure. Their cost lay in the number of batches in the tree,
since each store reply started a round of its own.

| Change | Result |
|---|---|
| Reservations and claimed nonces wait for the next batch | At 4,000 sessions/s, p99 fell from 147 to 106 ms. With replicas at 2,000/s, CPU per session fell from 6.8 to 6.5 ms. |
| Reservations and claims take a slot first | On 5 cores with 8,000/s offered, 4,097/s are signed, the rest get `overloaded`, and no nonce is lost. Plain sessions reach 6,177/s. |
| The counterparty's arithmetic is batched, and erasures share the store's batches | Not measured separately |

Two ideas were not built, so they have no figures:

- **A pool of reservations** saves one trip down the tree, which now shares a frame with the sessions. It needs a recovery
  protocol, so that a coordinator's crash leaks no quota.
- **One call that signs and reserves the next nonce** saves little, since a client can send both calls at once.
