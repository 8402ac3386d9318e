# Moving load away from a slow replica

## Problem

[Stripes](replica-choice.md#stripes) divided the load by its rate, and added a replica for a queue. Three measurements showed that this was not enough.

- A burst on shared cores divided the load until the rate had halved, which [doubled the p99 of channel updates](replica-choice.md#a-division-for-a-queue-slows-channel-updates).
- On [60 machines](where-the-time-goes.md#after-the-binding-sign-and-stripes), a host with 50% steal kept most of its share. The same samples show 1.4 to 3.7 withdrawals per second
  without a fault. Each reaches the coordinators, which replace their pools and hedge every attempt in flight, so sessions took 1.09 to 1.20 attempts.
- Unequally slow devices [collapsed](replica-choice.md#slow-devices) in the simulator.

A nonce fixes the replicas of its whole subtree. It used to pass four first-in, first-out pools of 150 ms each, so a choice took effect after 0.6 s, and every strong reaction oscillated.

## Decision

| Change | Why |
|---|---|
| A pool hands out its newest nonce, but for 16 of 1,024. All measurements here had 32, which sent a standby 6% long after a burst. | The rest is a reserve, and a choice takes effect after the refills' round trips. The old ones leave before they expire. |
| A proportional-integral controller lowers the share of a replica that is slower than its siblings | A delay that all replicas share moves nothing, and the load returns by itself. It replaces the learned capacities and the undoing of futile divisions. |
| With one stripe it starts only after a lasting queue, and tolerates half of that queue for 2 s | A burst then ends quickly. Only a replica that is still too slow afterwards is balanced closely, and loses reserved nonces. |
| Late refills no longer renumber the stripes | That moved load in the whole subtree. |
| With several stripes, a withdrawal needs 150 ms of silence | The controller stops using a stalled replica sooner, and hedges cover its attempts. |
| A hedge that loses against an earlier attempt raises the age that the next hedges need | Attempts through the slower of two replicas are overtaken. Their hedges added up to 80% of load, mostly to the same queue. |

## Slow devices

In the simulator, a leaf below two groups has two replicas that sign serially, and the load doubles after 1 s. Cells have p99 in ms over the next 9 s, for three seeds. ∞ is a collapse.

| Rule | 260/s; 5 and 5 ms | 375/s; 4 and 4 ms | 330/s; 8 and 3 ms | 330/s; 3 and 8 ms | Attempts |
|---|---|---|---|---|---|
| `577afc1a` | 318, 263, 308 | 339, 333, 317 | ∞, ∞, 365 | 232, 173, 276 | 1.03 to 1.10 |
| Newest nonces and the controller | 254, 378, 310 | 270, 360, 336 | 113, 145, 340 | 94, 110, 130 | 1.02 to 1.24 |
| **And the least age for hedges** | 155, 190, 208 | 201, 196, 162 | 89, 75, 117 | 75, 95, 108 | 1.02 to 1.04 |
| And at most 14% shed until a sibling has answered | 153, 237, 171 | 291, 279, 175 | 87, 167, 117 | 101, 132, 76 | 1.02 to 1.04 |
| The latter with half of the gain | 277, 225, 199 | 333, 277, 196 | 374, 173, 159 | 84, 124, 86 | 1.02 to 1.05 |
| The latter with a third of the integral gain | 177, 201, 205 | 301, 290, 205 | 251, 202, 179 | 110, 123, 93 | 1.02 to 1.05 |

The guess was that the controller's gain caused the oscillation of the second row. A trace showed the hedges. These runs had a fixed tolerance of a quarter of the queue, without the trial.

## Slow hosts in the simulator

`IoThread` makes a node's steps take time, with steal in periods of 6 ms. Three coordinators send 33,000 sessions/s through three levels of groups with four replicas to four signers with two,
over links of 3 ms, with 1% of delayed replies. Threads are 40% busy at equal shares. 18% of them have 45 to 60% steal, and a quarter are drawn again halfway through the 3.5 s.

| p50 and p99 in ms | Seed 1 | Seed 2 |
|---|---|---|
| `577afc1a` | 208, 626 | 97, 465 |
| **All changes** | 68, 250 | 62, 211 |
| With first-in, first-out pools | 72, 442 | 69, 301 |
| Without the least age for hedges | 68, 323 | 60, 209 |
| With at most 14% shed until a sibling has answered | 80, 612 | 66, 195 |
| Every group's replica uses all replicas of its children | 56, 184 | 51, 128 |

A third seed stayed slow with the controller: 344, 638 before, and 215, 771 without the least age for hedges.

## On 60 machines

**Question** Do these changes shorten the tail at 40,000/s, and should a group's replica keep to its stripe? The simulator only guesses the hosts' steal and the cost of a frame in the tunnels.
One machine has neither, and saturates below the rate of four stripes.

**Answer** In two rounds, p50 was 1.5 to 1.7 times higher without shedding, and 1.1 to 2.1 times without newest-first pools. False withdrawals nearly vanish. Using all replicas of each child gains too little to tell from the noise, so stripes stay.
No variant came near a p99 of 100 ms: these hosts lost 10 to 40% of their time to steal. The runs found three further limits.

| Limit | Evidence | Change |
|---|---|---|
| Clients' repeats shrank the windows | A first set of machines signed 27,000 to 39,000/s with every variant | [A flow's longest timeout](bugs/blame/short-timeout-collapses-throughput.md) |
| Two signers had their replicas on the same two hosts | Both hosts were over 90% busy, with 21 and 48% steal, so nothing could move | The layout now forms one ring of hosts. |
| Clients gave a coordinator with 60% steal a third of the calls | All eight runs with 30% or more steal at the coordinators had a p99 above 1,040 ms | A client skips a coordinator with more pending calls than another. |

The second set had the first two changes. One build read its constants from a file, and ran 40,000/s from idle for 8 to 10 s per variant, in turn. Cells have p50 and p99 in ms of the signed sessions.
\* marks a run that left 1 to 21% unsigned.

| Variant | Round 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| `577afc1a`, before the rounds | 377, 1,273\* | 468, 1,603\* | | | |
| All changes | 234, 1,063 | 296, 705\* | 254, 773 | 226, 492 | 278, 1,346 |
| Without shedding | 391, 957 | 440, 1,529\* | | | |
| First-in, first-out pools | 265, 1,328\* | 632, 1,692\* | | | |
| Pools grow four times slower | 237, 1,041 | 503, 1,312\* | | | |
| Refills in parts of 128 | 207, 676 | 322, 1,011\* | | | |
| All replicas of each child | 173, 865 | 239, 574 | 339, 1,017 | 193, 514 | 294, 1,288\* |
| And parts of 128 | | | 238, 859 | 157, 354 | 299, 1,264\* |
| And less tolerance, with more gain | | | 209, 447 | 178, 344 | 429, 1,695\* |
| And batch intervals that ignore queues | | | 425, 1,710\* | 173, 357 | 393, 1,095 |
| And stripes from 6,000/s, with larger backlogs | | | 240, 701 | 200, 544 | 310, 1,047 |

Stripes now have that tolerance and gain. Attempts fell from 1.04 to 1.09 per session to 1.01 to 1.06, and withdrawals from 1.5 to 2.7 per second to at most 0.5. Groups send up to twice as many frames, at equal CPU.

## A sudden load

From idle to 33,000/s, the simulated coordinators kept one stripe for 300 ms and had only three after 1 s, since the rate that chose them was limited by that one stripe. They now also count arriving sessions, over 80 ms.
That made three stripes after 150 ms, but p50 in the first 1.2 s only fell from 332 to 303 ms: filling the pools of four levels takes 35% more nonces. Growing them four times slower gave 165 ms there, and no gain on the machines.

## On a faster set

[The time table](where-the-time-goes.md#after-shedding) has the results of all changes together. At 40,000/s, two runs of 13 s each could not tell the variants apart:

| Variant of `ad970c94` | p50, p99 in ms | Groups' CPU, µs |
|---|---|---|
| **As committed** | 92, 298; 95, 221 | 433, 426 |
| Stripes with the tolerance and gain of one stripe | 81, 243; 99, 261 | 427, 470 |
| All replicas of each child | 108, 264; 76, 241 | 486, 473 |

The client's choice of coordinators was not measured alone.

## A limit on the age

With held requests, that set took only 1.03 attempts per session, although 26% of the attempts stall. The least age had risen to the length of the stall: a hedge that starts just before a held request is
answered loses, and raised it further. The simulator showed the same over a link of 60 ms, where 27% of the sessions took over 250 ms. With a limit of 200 ms, none did.

Limits of 75 to 180 ms also ended that, but left the devices of 8 and 3 ms with 168 to 345 hedges, against 133 (one seed each). Stalls shorter than the limit can still keep their hedges postponed.

Held requests were not improved. In the simulator, at 2,000/s over links of 10 ms, they multiply p99 by 1.8, with 1.8 attempts per session and equally without the least age.
Fewer attempts need more rounds: 1.35 per session takes four at p99. The ratio of real processes was not measured again.
