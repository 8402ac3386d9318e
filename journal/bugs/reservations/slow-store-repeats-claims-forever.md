# On a slow store, a session claimed its reserved nonce in an endless loop

**Found by** a model tester (reservations). In part a regression of [the stored decision](../blame/ended-fault-fails-reserved-attempt.md).

**Scripts** `tests/scenarios/reservations/test_slow_store_repeats_claims_forever.py`

**Symptom** With two coordinators and 1 s for each write, a session with the default timeout wrote a decision and a claim every 5 s, and never sent an attempt. Its repeats waited behind it.

**Cause** A run sends nothing if the store has used up half of the attempt's timeout, and claims the next generation. That had the same timeout, so a steady delay never ended.
The timeout also counted from before the decision, which lowered the limit from 1.33 s to 0.8 s for each write.

**Fix** The timeout counts from the claim's write, before which no other run can start to wait. Each late claim doubles the timeout that the run's next claim states, up to 60 s,
so an attempt is still sent only while the others wait for it. A decision that is itself late does not restart the count, because the check is then stale, and a holder that has been frozen since would spend the nonce.

Not built: a follower that reads ahead. If the coordinator stops after late claims, a peer still waits once for each of them.

With 20 sessions/s on two coordinators and PostgreSQL, each repeated for 30 s, the tester's script had signed at most 18 of 200 at 0.5 s for each write. It now signed all 200, with 200 claims.
At 1 s it signed 25, and 12 of the other answers named a healthy signer as `late`; the build before the decision signed none, with 174 such answers. All signed within 2 s once the store was fast. Each figure after the fix is one run.

**Cost** A check can be 8 s old at its attempt instead of 4 s, and older after a late claim. A takeover waits for the doubled timeout.

**Tests** The scenario, `session_signs_on_a_store_that_delays_every_claim`, and `check_is_repeated_after_a_stalled_decision`, which also passes without the fix and guards its exception.
