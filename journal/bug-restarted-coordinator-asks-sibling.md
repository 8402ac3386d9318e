# A restarted coordinator records a live reservation as lost

**Found by** the simulator, once its checker required a documented cause for each lost reservation.

**Symptom.** In seed 1555, a coordinator that has just restarted checks the holder's sibling, and records its answer as a loss.

**Cause.** By reading, both replicas have one tag, because the simulator repeats their entropy, and the holder's link was not yet open. This is not confirmed.

**Open.** No fix was tried.

**Tests.** `restarted_coordinator_records_no_live_reservation_as_lost`, which is expected to fail.
