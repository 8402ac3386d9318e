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

# Stripes

This part replaces the first three rows of the decision above.

## Problem

Two measurements of `21bc6881` asked for opposite things.

- Under channel updates at 4,000/s, 61% of the extra CPU was in standbys. A prototype that never spread the load cut p99 from 527 to 290 ms. It left a
  replica that lacks capacity without help, and failed `slow_standby_does_not_keep_the_load_from_the_first_replica`.
- Two replicas held only 1.4 times the rate of one, because the second starts cold behind a queue. A prototype that always divided the batches, with
  rotated `addresses`, cost 9 to 13% CPU at low rates.

## Decision

A child has as many stripes as its load needs, and pooled and reserved nonces follow the same stripes. There is no setting.

| Question | Rule |
|---|---|
| How many stripes? | One for each 8,000 requests/s of all coordinators, and so two from 16,000. A stripe ends below 6,000. |
| What does a group do with one? | Its parent tells it "stripe `i` of `n`" in a `Stripe` record. It uses the replicas of each child that cover the same interval of the load. Stripe 1 of 3 goes half each to two replicas, so a failure leaves the levels below balanced. |
| What if one replica is too slow for a lower rate? | A queue adds the next replica. Its delay must reach 25 µs times the rate, within 25 to 100 ms and at least 16 requests, and last as long. |
| Which shares? | Proportional to the rate that a replica delivered during its queue, over its latency plus 100 ms. A backlog then no longer moves the whole load at once. |
| What if the queue is for shared cores? | From 1,000/s, the division is undone when all replicas keep a delay of 25 ms for 500 ms and deliver under 1.5 times as much. Reserved nonces join it only after 2 s. |
| Standbys | 32 pooled nonces instead of 512 |

## Measurements

These ran on 32 AMD EPYC threads without IFMA, with a new cluster for each variant, in turn, three times. Runs lasted 3 to 7 s, so they compare variants and are no
held rates. Every signature was verified. Times are in ms, and CPU is per session.

### Each change

The first prototype ran `large.toml`, replicated, with delayed replies and 4,000 sessions/s of channel updates with sequential calls. Its `Stripe` had only an index, and it
never undid a division.

| Variant | p99 of the slowest call | CPU | Standbys' share, % |
|---|---|---|---|
| `20c0f02e` | 511, 597, 605 | 6.85, 6.67, 6.72 | 27, 32, 33 |
| **Prototype** | **253, 315, 300** | **5.99, 5.80, 6.00** | 1, 1, 0 |
| With the old queue of 25 ms | 761, 776, 570 | 6.86, 6.92, 6.94 | 42, 50, 50 |
| Late refills of either kind move load, as before | 281, 295, 253 | 5.96, 5.99, 6.38 | 1, 1, 7 |
| No late refill moves load | 278, 345, 298 | 5.98, 6.05, 6.01 | 1, 1, 0 |
| Always two stripes | 630, 693, 540 | 6.76, 6.84, 6.76 | 41, 50, 46 |
| The same without the `Stripe` record | 481, 679, 722 | 6.77, 6.66, 6.78 | 17, 17, 22 |

**The queue's threshold is the whole gain.** The record saves no CPU: without it, the halves meet again at the first replicas, which then have 80% of the load.
Two stripes cost ordinary sessions 20 to 28% more CPU at 4,000/s, and 24 to 31% more at 8,000/s. That is why stripes begin only at 16,000/s.

### Before the undoing of futile divisions

This is the final rule without its fifth row, and a queue still adds all replicas. It ran against `7c271f6d`. Updates now send a received commitment's calls together.

| Load | Figure | `7c271f6d` | Stripes |
|---|---|---|---|
| `large.toml`, ordinary, 4,000/s | p99; CPU | 31, 29, 30; 3.95, 3.74, 4.00 | 28, 28, 29; 3.79, 3.71, 3.68 |
| 8,000/s | | 64, 50, 50; 2.62, 2.50, 2.57 | 53, 47, 49; 2.53, 2.45, 2.50 |
| Updates, 4,000/s | | 712, 636, 587; 6.45, 6.50, 6.50 | 543, 430, 320; 6.23, 6.33, 5.87 |
| A chain of three groups, whose first replicas pause for 2 s, 9,000/s | Worst second's p99 | 158, 151, 216 | 147, 201, 174 |
| 20,000/s | | 267, 244, 271 | **163, 111, 133** |
| The chain at 80,000/s, from idle | p99 | 276, 384, 298 | 170, 338, 477 |
| The chain with one core for all first replicas and one for all second ones, 18,000/s from idle | p99 | 499, 277, 341 | 425, 423, 121 |
| 24,000/s | Signed in time per second | 22,800, 21,800, 24,000 | 24,000, 22,100, 22,600 |

- In the first two runs with updates, the saturated machine showed a queue of 100 ms, and standbys kept a third of the load. That led to the fifth row, which only unit tests cover so far.
  [Later runs](binding-sign.md#results) with that row still had divided loads on saturated cores.
- One replica of the pinned chain signed 12,000/s, at a p99 near 1 s. Two therefore sign 1.8 to 2 times as much, with either rule. Stripes change the
  first second, not the saturated throughput. On faster cores, in single runs of the first prototype, p99 fell from 156 to 37 at 18,000/s, and from 137 to 45 at 22,000/s.
- Below 16,000/s a failover still meets a cold standby, and gains nothing.

`benchmarks/run.py replica-capacity replica-failover` runs the pinned chain.

### Slow devices

In the simulator, the chain's leaf has two replicas that sign serially. The load doubles after 1 s. Cells are the percentage of sessions above 250 ms in 9 s, for three seeds.
A dash is a run that collapsed so far that a late session named an ancestor of the leaf, which the blame checker rejects.

| Rule | 260/s; 5 and 5 ms | 375/s; 4 and 4 ms | 330/s; 8 and 3 ms | 330/s; 3 and 8 ms |
|---|---|---|---|---|
| `20c0f02e` | 25, 17, 26 | 40, 64, 58 | 24, 51, 8 | 77, 57, 68 |
| A queue is found by the median latency | 59, 70, 36 | 29, 10, 64 | -, 33, 70 | 1, 0, - |
| By the latest latency | 9, 21, 2 | 0, 8, 77 | 41, -, 2 | 75, 0, 12 |
| And a backlog moves no load once it is divided | 1, 1, 2 | 2, 0, 29 | 71, 17, 9 | -, 0, 64 |
| **And shares follow capacities** | 1, 0, 1 | 2, 1, 16 | 11, 43, 1 | 5, 0, - |
| And a queue frees a group from its stripe | 22, 6, 4 | 34, 13, 7 | 17, 50, 0 | 56, 2, 39 |

Two changes came after these runs: a queue adds only the next replica, and a futile division is undone. The final rule signed every session of the first column with 16 seeds.
Eleven had at most 2% above 250 ms, and the others 8 to 18%.

A choice takes effect only after the pools of all levels, about 0.5 s, so rules that react strongly oscillate.
What remains is a collapse: a link whose request waits 250 ms behind another parent's counts as stalled, and its withdrawal hedges every attempt in flight.

## Pools and quotas

A pool may now hold 15,000 nonces for expected requests, its 150 ms at 100,000/s. With 8,192, one of two surviving coordinators was at the limit. This change was not measured alone.

The quota of 65,536 stays. The guess was that four levels of 150 ms would exhaust it at 100,000/s and limit the rate. The chain ran 40,000/s over two signer replicas
with a quota of 13,107, which also lasts 655 ms. Its p99 was 74, 67 and 68, against 72, 78 and 77 with the default, at equal CPU. A short quota should empty only the lowest
pools, since groups pass on what they have. Raising it would gain at most 36,000 nonces within the usual 8 MiB of locked memory.

## Rejected

| Design | Why |
|---|---|
| Only urgent refills can be late | No clear gain above. At 9,000/s, a failover's worst second rose from about 200 to 300 ms, in several runs on a noisy machine. |
| Heartbeats to a replica that owes only refills | The slowest session of a simulated failover fell from 44 to 40 ms. Real processes showed no gain. |
| A stripe with only an index | A group whose own rate was above the threshold divided its stripe again. For 0.8 s, one signer replica had 85% of the simulated load. |
| Replica `i` always prefers replica `i` | It overrides the order of `addresses` at every rate, and a group's short outage moves reservations in its whole subtree. |
| Whole batches that alternate between stripes | Not built. It would make dividing free, but needs a pool for each replica, and holds a session with a reserved nonce until its stripe's batch. |

## A division for a queue slows channel updates

`ec06c64f` alternated with a build that never divides for a queue at 1,000 requests/s or more: `large.toml`, replicated, delayed replies, 120,000 channels,
4,000 sessions/s for 40 s on 32 threads without steal time. Every session was signed.

| | With the division | Without |
|---|---|---|
| Channel updates: p99, ms | 252, 255, 135 | 120, 93, 92 |
| Their CPU per session, ms | 6.17, 6.18, 6.09 | 5.76, 5.56, 5.60 |
| Divided children at the end | 2, 2, 1 | 0, 0, 0 |
| Ordinary sessions: p99, ms | 29, 28, 26 | 28, 27, 26 |

The undoing of futile divisions therefore does not catch these. The variant was not kept, because a replica that really lacks capacity at such a rate would get no help
from its sibling. [Shedding](shedding.md) has since replaced the capacities, the shares by latency and the undoing.
