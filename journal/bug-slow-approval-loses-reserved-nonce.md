# An approval that times out loses a reserved nonce

**Found by** the simulator, once its checker required a documented cause for each lost reservation.

**Symptom.** In seed 1504, a signer with an approver passes the check, is slowed by up to 932 ms, and answers `unavailable`. The session records `nonce_lost`.

**Cause.** Probably the approver's timeout of 500 ms. A check does not probe the approver, and a refused request consumes its nonce.

**Open.** No fix was tried.

**Tests.** `slow_signer_with_an_approver_loses_no_reservation`, which is expected to fail.
