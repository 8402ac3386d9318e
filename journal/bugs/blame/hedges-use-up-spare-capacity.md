# Hedges used up the spare capacity of calls with a short timeout

**Found by** the simulator's overload phase, in seeds 928, 1041, 1861, 3847, 5165, 6006 and 7738.

**Scripts** None. It has not been tried with real processes.

**Symptom** At half of the nodes' capacity, with a timeout of 200 ms and no fault, some calls answered `outcome_unknown` with a `late` culprit:
at least 14 of 68 per second in seed 1041, which started 88 attempts for 57 sessions. Nothing was recorded, and each ID could be repeated.

**Cause** Tail probes. An attempt gets one after twice the median latency, which moves by 1/64 per sample, so behind a new queue every attempt is due. The limit of one probe per
round trip holds for each tree and coordinator, which at tens of sessions per second is one per session. Each probe also makes the pools of every level grow.

**Fix** No tail probe starts while the latest reply of a busy replica has queued for over 1/32 of the session's time, unless the children have been silent for half of that time.
Overtaken attempts are hedged as before.

The first guess was that jobs on several cores overtake each other. That was wrong, as the first rows show. They count the failures among 24 seeds of only that phase,
with 100 to 170 sessions/s of capacity. 22 of those had failed among 500, and with hedging off one did.

| Option | Failing seeds |
|---|---|
| No hedge of an overtaken attempt | 21 |
| A reordering window that follows the latest latency | 22 |
| No tail probe | 1 |
| The probes' backoff survives a pause of 250 ms | 16 |
| A probe only after twice the latest queue delay | 9 |
| No hedge of any kind behind a queue of 1/8 of the time | 11 |
| No probe behind a queue of 1/32 of the time, until a silence of a quarter of it | 9 |
| **The same until a silence of half of it** | 3 |

An earlier attempt lowered the limit of 150 ms on the median, without effect. Stopping every hedge behind so short a queue would leave short calls unhedged under any real load.

Of 1,500 other such runs, 26 then still had a late call, against 6 with hedging off. Most were a tree's first calls, whose probes started before any reply had shown
the queue. A link is therefore assumed to have a queue of 8 ms during its first 16 replies, which matters only for timeouts below 320 ms. That left 6 of those 26, of which 4 also
fail without hedging: a signer that takes up to 10 ms per session cannot sign every random burst in the time that a deep tree leaves it.

Such a call breaks no promise. No latency is promised at that capacity, and the manual's answer to a busy leaf is the unrecorded `outcome_unknown`
that it gets. In a script with signers of 100 sessions/s and a leaf at depth 4, 12 simultaneous calls of 200 ms were all signed. Of 16, one per seed on average was late, with and
without hedging (three seeds). The remaining runs were not traced to bursts one by one.

With a timeout of 400 ms and 100 to 400 sessions/s of capacity, one run of 1,500 failed, with a rejection after a stall. It was not examined.

**Remainder** The test's 20 seeds passed by chance: 5 of 6 other sets of 20 had a late call. With store witnesses, 10 of 200 seeds of about 140 calls have
one to six, and with hedging off none of 120. Postponing the hedges of overtaken attempts behind a queue of 1/8 or 1/32 of the time left 10. A limit of 1/64 for probes, with 1/16
for those hedges, left 5, which so few seeds cannot tell from chance.

**Its fix** A probe that loses against the attempt before it postpones the tree's next probes to 1.5 times that attempt's duration, and at most to 8 usual latencies and 200 ms. That age decays in 5 s,
and halves with each useful hedge. The queue is thus inferred from the probes' results, not from the latest reply.

| Option | Seeds with a late call |
|---|---|
| Every needless hedge moves a common least age by 1/16 | 7 of 120 |
| No hedge of an overtaken attempt before half of the time | 6 of 120 |
| No probe before 80 ms | 0 of 120 |
| A needless probe counts in full, up to 4 latencies | 1 of 200 |
| **Up to 8** | 0 of 200 |

**Cost** If the latest reply was slow by over 56 ms, at the default timeout, a stalled attempt that nothing overtakes waits up to 0.9 s for its hedge. The tail latency with real
slow leaves was not measured again.

**Tests** `hedges_make_no_short_call_late` and `first_short_calls_of_a_slow_tree_get_no_tail_probe` in the simulator, and `queue_postpones_only_a_tail_probe_and_only_until_the_children_stall`.
