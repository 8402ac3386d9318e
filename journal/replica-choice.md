# Which replica issues nonces

## Problem

At `972cbe9`, a parent spread its refills over a child's replicas by latency, and withdrew the nonces of one that was slower.

- A batch with nonces of two replicas splits in two, and again at each level below. With two replicas and three coordinators, a
  session at 4,000/s took two to three times the CPU of the layout without replicas.
- A withdrawal causes refills, which raise the latency of the other replicas, whose nonces were then withdrawn too.

## Decision

| Question | Rule | Cost |
|---|---|---|
| Who issues nonces? | The first healthy, near replica in `addresses`, for every parent | That replica holds all reservations |
| How is a standby known to work? | It gets a turn of 512 nonces at least every 10 s | A few split batches |
| When is the load spread? | From a queue of 25 ms and 16 requests, until the rate has halved | A burst first queues at one replica |
| When are nonces withdrawn? | On a missed heartbeat, a dropped or invalid reply, a retryable failure, or no signature for 250 ms plus four medians | A replica that is uniformly slow keeps its pooled nonces until they are used |

Late refills only lower a replica's rank. They run at idle priority, so they are late on any busy machine.

On 32 threads without IFMA, the replicated layout at 4,000/s then took 3.32 ms of CPU per session, against 5.39 (single runs).
On 60 machines at 40,000/s, a pause of one signer machine rejected no call, and one second had a p99 of 692 ms.

## What went wrong

The first rule spread the load behind any queuing delay of 25 ms. Where all processes share saturated cores, every replica shows that delay, and
spreading only adds frames. With 30 trees on 16 cores at 3,000/s, single runs:

| Build | p50, ms | p99, ms |
|---|---|---|
| `972cbe9` | 127 | 361 |
| Spreading by delay alone | 261 | 493 |
| Spreading only behind 16 waiting requests, and batches aligned to at most 24 ms | 154 | 422 |

That case is still slower than `972cbe9`. Its cold start also causes about 260 withdrawals without a fault, since processes that
wait for a core miss heartbeats.
