# One record of outstanding requests

## Problem

At `972cbe9`, repeats, hedges, replica health and blame each kept their own view of which requests were late, with timers per
request. On 60 machines without any fault, a session took 1.2 to 1.3 attempts, because queuing looked like a stall.

## Decision

Each link has one record, [`Outstanding`](../crates/nestsig-node/src/control/outstanding.rs). As in TCP's RACK-TLP (RFC 8985), a request is
*overdue* only once one sent with or after it has been answered. A queue delays all requests alike, so it makes none overdue.
Only overdue requests get a timer. A hedge waits for a reordering window, which grows with each needless hedge.
On 60 machines at 20,000 sessions/s with delayed replies, the first version took 1.05 attempts per session, against 1.27.

## Each rule alone

Temporary switches in one build, which were not committed. `large.toml`, 32 threads without IFMA, three runs each.
A cell has p50 and p99 in ms, and CPU per session in ms.

| Variant | Delayed replies, 4,000/s | Delayed replies, 11,000/s | Held requests, 5,500/s | Outcome |
|---|---|---|---|---|
| Base | 16, 24; 2.9 | 43, 82; 2.03 | 38, 106 to 185; 3.75 | |
| Eight consecutive late requests count as stalled, not as an unfinished job | | p99 138 to 235, 1.08 to 1.14 attempts | | Rejected |
| An overtaken request is repeated at once, and a batch waits 4 ms for the repeats | p99 27 to 30 | | | Rejected |
| A batch does not wait for repeats | No loss | No loss | No loss | The wait was deleted |
| Stragglers and futile repeats get frames of their own | | | p99 226 to 280 | Rejected |
| Groups aggregate refills at idle priority | | 36, 58 to 63 | 31, 92 to 116 | Adopted |
| Refills in chunks of 256 | p99 29 | | | Rejected |
| Hedges are always 1+1+2 | | | 27, 113 to 172; 2.95 | Adopted unless the tree is idle |
| A batch interval of 0.07 ms × √rate, at most 7 ms | p50 12.3; 10% more CPU | | | Rejected |
| Pools cover 70 ms instead of 150 ms | No clear change | | | Rejected |

## What went wrong

- **A part of a batch looked stalled.** A signer answers a large batch in several jobs, so the first job's replies overtook
  the rest. Hence the rule about consecutive requests.
- **A fixed allowance was too short under load.** With 30 trees on 16 saturated cores at 3,000/s, p50 and p99 were 374 and 985 ms, against
  127 and 361 ms at `972cbe9`. Time in queues varies by about its own length, so the allowance is now twice the
  queuing delay, and a heartbeat's timeout includes the lateness of the observer's own ticks. That gave 261 and 493 ms.
  [Replica choice](replica-choice.md) had the remaining cause.
- **Cancellations multiplied.** A group does not know which replica holds a failed reservation, so it told all of them. With four
  replicas at each of three levels, a signer got 64 copies. At 20,000 sessions/s of channel updates on 60 machines, the copies
  delayed heartbeats, and healthy nodes were recorded as silent. A group now forwards each cancellation once.
- **Forwarding only once leaked a nonce** in 7 of 10,028 simulated runs: the first copy was lost with a link, and the coordinator's
  repeat was taken for a duplicate. A cancellation is forwarded again after a second.

## Not built

These have estimates or an argument, and no measurement.

| Design | Reason |
|---|---|
| A batch record on the wire, with shared fields sent once | It would remove at most 16% of the bytes and, by the profile, 3% of the CPU. A group's remaining cost is cache misses, spread over many functions. |
| Groups verify only on dispute | An honest group would send wrong sums, and be blamed for them if it restarted before the dispute. |
