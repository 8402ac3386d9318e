# Pacing bursts of reservations and releases

## Problem

A client that reserves or releases 120,000 nonces, 2,000 at a time, raised the p99 of 4,000 sessions/s from 28 ms to 150 or more.
Its calls joined the next batch 500 at a time, and every node works on a batch as a whole. Admission did not help: its windows only keep a call within its timeout.

## Design

While sessions run at any coordinator, `scheduler/pacing.rs` starts at most 4,000 reservations or 8,000 releases per second at each. It only delays the start of a call, so no answer changes.

| Rule | Reason |
|---|---|
| A connection has 8 unpaced calls per 10 ms, and one more for each of its sessions. | A lone call and the reservation of a channel update never wait behind a burst. |
| A call waits for at most a third of its timeout. A longer schedule overlaps its own start. | The rate rises with the calls in flight, so pacing rejects nothing, and the excess does not start at once. |
| Without a session for 1 s, and without a call at a peer, nothing is paced. | An idle cluster keeps its speed. A peer publishes only its rate of calls, so bursts at two coordinators pace each other. |
| Queries are not paced. | They raised the p99 only to 35 to 39 ms. |

## Measurements

`large.toml`, replicated, delayed replies, beside 4,000 sessions/s on 32 threads without IFMA. One client sends four HTTP batches of 500 at a time to one coordinator, 30,000 to 60,000 calls in all.
These are single runs. A p99 is that of the sessions in each full second of the burst, in ms, and otherwise 25 to 28.

| Variant | Reservations/s | p99 | Releases/s | p99 |
|---|---|---|---|---|
| No pacing | 9,100 | 143 to 212 | 24,000 | 107 to 155 |
| Bursts found per step of the coordinator, 160 µs per call | 8,700 | 81 to 135 | 13,000 | 44 to 59 |
| The same with 250 µs | 6,800 | 70 to 159 | 7,800 | 39 to 46 |
| **Credits per connection** | **4,100** | **45 to 53** | **8,100** | **39 to 46** |
| The same, and reserved nonces are generated and aggregated at idle priority | 4,100 | 37 to 49 | 8,100 | 37 to 44 |

The price is time: beside sessions, 120,000 reservations take 30 s instead of 13, and their release 15 s instead of 5. No rate is both fast and harmless on one machine, where
9,100 reservations/s saturate the cores that the sessions leave. A client that prefers speed keeps more calls in flight.

- **The first version exceeded its rate.** It took more than 32 calls in one step for a burst. An HTTP batch submits its calls one by one, so they probably arrived over several steps.
- **Idle priority was rejected.** A node cannot tell paced reservations from those of channel updates, whose median rose from 38 to 55 ms.
- **The rates are constants.** A controller would need a signal that rises before the sessions' latency does. On a larger fleet the constants only make a burst slower than it could be.
  A small machine is still saturated: on 4 cores, beside 500 sessions/s of `custody.toml`, `afb7d961` had a p99 of 50 to 81 during reservations and 88 to 131 during releases, against about 30.
