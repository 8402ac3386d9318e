# The expiry of a failed session ends its live reservation

**Found by** a model tester.

**Symptom** A coordinator crashes between a session's claim and its record, and the repeat is `failed`. The reservation then answers `live`, as it should.
Once retention has deleted the failed session, it answers `consumed` by that session, the signers discard their parts, and the same request under a new ID is a `conflict`.

**Cause** Only the failed session's record shows that its claim is void (`ConsumptionRecord::is_voided_by`), and `select_keys` in `durability/expiry.rs` deletes that record while the reservation
is open. `judge_claim` in `reservation/consumption.rs` and `has_reservation_ended` take the claim of an expired session for the reservation's ending.

**Fix** **Open.** Let the claim outlast the session: the run that records `failed` beside its own claim writes a marker under the reservation's keys, which voids it.
Or keep a failed session while an open reservation has its claim.

**Tests** The scenario expiry_of_failed_session_ends_live_reservation is expected to fail.
