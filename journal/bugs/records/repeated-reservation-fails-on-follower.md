# A repeat answered `failed` for a recorded reservation

**Found by** a model tester (reserved nonces).

**Scripts:** repeated_reservation_fails_on_follower.

**Symptom.** A confirmed reservation that was repeated at once on another member answered "no nonce was reserved" if a new round could not succeed.

**Cause.** The first read is local, and may be stale. That is safe only if the call reaches its insertion, which an error never does. Ordinary sessions had the same gap for `overloaded` and `outcome_unknown`.

**Fix.** `coordinator/final_read.rs`: both read linearizably before they answer an unrecorded error. If that read fails, a final error becomes `outcome_unknown`.
Making every first read linearizable was rejected, since each successful call would then pay a round trip.

**Cost.** One batched read per call that is rejected after waiting, or ends late. It was not timed. A call that the memory limit rejects on arrival is still answered without a read.

**Tests.** `repeat_on_a_lagging_coordinator_finds_the_record_although_no_round_can_succeed` in the simulator, and the scenario.
