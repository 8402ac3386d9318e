# Reservations stay on a replica without its approver

**Found by** a model tester (area reservations).

**Scripts** `reservations_stay_on_replica_without_approver`.

**Symptom** One of two replicas loses its link to the approver, and still issues every new reservation. None of 186 sessions with new nonces was signed.

**Cause** Only the driver knew the result of the health check. The signer refused reservations for a failing audit log, but not for a failing approver.

**Fix** It answers `unavailable` for both, and the parent asks a sibling. The approver counts as down after a failed check during which it decided nothing, so that
one that is merely overloaded stops no reservation.

**Cost** A signer whose replicas have all lost the approver issues no reservations, until up to a second after its return.

**Tests** The scenario.
