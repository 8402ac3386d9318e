# A restarted coordinator records a live reservation as lost

**Found by** the simulator, once its checker required a documented cause for each lost reservation.

**Symptom.** In seed 1555, a coordinator that has just restarted checks the holder's sibling, and records its answer as a loss.

**Cause.** The simulator starts both replicas of a signer with one seed, as two starts of a machine image might, and the replica ID depended on nothing else.
The trace shows that only the sibling's link had opened, and a coordinator without a history then asks it only if it has the issuer's tag. The simulator is right: nonces must survive repeated entropy, and so must this.

**Fix.** The replica ID also depends on the [installation](moved-holder-loses-reservations.md).

**Cost.** None.

**Tests.** `restarted_coordinator_records_no_live_reservation_as_lost`.
