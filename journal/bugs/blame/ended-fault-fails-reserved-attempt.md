# A session fails for an ended partition although its reserved attempt is signed

**Found by** the simulator, in seed 2495.

**Scripts** None. It has not been tried with real processes.

**Symptom** A signer's replica is partitioned for 0.9 s, under three coordinators. 15 ms after its return, a session with a reserved nonce sends its attempt, and the
group above it returns the partial signature. The call still answers `failed` with that signer's `timeout`, and the reservation is spent. The manual says that it stays
if a holder is silent in the check.

**Cause** A claim and a session's record have different keys, so the store did not order them. A run whose check had a verdict read that the nonce was unclaimed and
recorded its failure, while a run on another coordinator claimed the nonce. The window was as long as the other run's check, since it had read the session's record only before that.

The failure of an attempt had the same flaw. A coordinator that resumed after its attempt's timeout recorded `nonce_lost` over the takeover that was about to be signed.

**Fix** Each generation of a session has a write-once *decision*: either the runs may compete for its claim, or the session has failed. A check's verdict proposes the failure for
generation 0, and a failed attempt for the next generation. A failure carries the whole session record, so that any run can finish for a coordinator that has stopped.
A verdict that loses answers `outcome_unknown` with its culprit, and a failed attempt that loses follows the takeover. A coordinator without peers stores no decisions.

Rejected:

- A verdict that wins the claim's key with a record that leaves the nonce usable. Queries, releases, retention and coordinators of 8f30687 all read that key as the reservation's end.
- Reading the session's record after the claim, or writing the decision together with it. The claim would already have consumed the reservation.
- Recording no verdict of a check. A refusal would never be final.

**Cost** With several coordinators, one more write before each claim and each failure, and a record of two bytes under the session's ID, which expires with it. The latency was not measured.
If a coordinator stops between its decision and its claim, a later verdict answers `outcome_unknown` instead of `failed`; the reservation is live and can be released.
A coordinator of 8f30687 takes no part, and races as before until it is upgraded.

**Tests** `verdict_beside_a_run_that_pauses_at_any_step_spends_no_reservation` and `failure_of_an_expired_attempt_is_not_recorded_over_its_takeover` force the two races, and failed before the fix.
`ended_fault_of_a_holder_spends_no_reservation` runs the seed. `one_repeat_takes_over_the_unsent_claim_of_a_crashed_coordinator` now starts its store fault after the decision, so that it still hits the claim.
