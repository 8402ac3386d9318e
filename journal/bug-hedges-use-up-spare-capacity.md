# Hedges use up the spare capacity of calls with a short timeout

**Found by** the simulator's overload phase, in seeds 928, 1041 and 1861.

**Scripts** None. It has not been tried with real processes.

**Symptom** At half of the nodes' capacity, with several cores, a timeout of 200 ms and no fault, some calls answer `outcome_unknown` with a `late` culprit:
at least 14 of 68 per second in seed 1041. Nothing is recorded, and each ID can be repeated.

**Cause** Jobs on several cores finish out of order, so attempts are overtaken although no leaf is slow. Each is hedged, within a budget of one hedge per session, which
at half of the capacity is all that is spare. Seed 1041 started 88 attempts for 57 sessions, and their latency rose from 6 to 150 ms.
The limit on hedges behind a queue does not apply, since it compares 150 ms with a median that moves by 1/64 per sample.

In 400 runs of only that phase, with 100 to 170 sessions/s of capacity, 37 had an unsigned call. With hedging off, 3 had one, for a cause that was not examined.

**Fix** Open. Lowering the 150 ms to a twelfth or a quarter of the tree's timeout left 36 and 37 of those runs failing. Untried options are to compare the
latest latency instead of the median, and to earn under one hedge per session while the load is moderate. Both change the tail latency with slow leaves, which
would have to be measured again.

**Tests** `hedges_at_signers_with_several_cores_do_not_use_up_the_spare_capacity` in the simulator is expected to fail. The same load passes with hedging off.
