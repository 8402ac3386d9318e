# Calls with a short timeout are rejected below the capacity (open)

**Found by** the simulator, once its overload phase stopped accepting rejections at half of the capacity: 3 of 1,500 seeds (225, 1036, 1491).

**Scripts** None. It has not been tried on real processes.

**Symptom** Load starts abruptly at half of the signers' nominal capacity, with timeouts of 400 or 800 ms and no fault. Some calls answer `overloaded`
or `outcome_unknown`. Nothing is recorded for them.

**Cause** Known in part. The signer really is busy, with work that its parents added. In seed 225, 222 calls made one signer receive 301 signing requests
and issue 419 nonces, because of hedges and growing pools. Hedging alone does not explain it: the test's 20 seeds reject 31 to 62 of about 240 calls
with it, and 7 to 43 without. The simulator may exaggerate the rest, since its refills have no lower priority and each job holds a core for a fixed time.

**Fix** None was attempted. Hedges and pool growth would have to yield to a signer's queue, which needs measurements on real processes.

**Cost** The seeded runs require every session below the capacity to be signed only if its timeout is at least 1 s.

**Tests** `spare_capacity::abrupt_load_at_half_of_the_capacity_is_not_rejected`, which is expected to fail.
