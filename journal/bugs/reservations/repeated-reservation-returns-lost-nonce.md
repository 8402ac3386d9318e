# A repeated reservation returned a lost nonce

**Found by** a model, in a review of the manual's caveats.

**Scripts** `repeated_reservation_returns_lost_nonce`.

**Symptom** A query answered `lost`, and a repeat of `ReserveNonce` still returned the nonce. A channel that sent it to its peer could never sign with it.

**Cause** A repeat read only the reservation, not its ending.

**Fix** It reads the ending too, and answers `nonce_lost` with the recorded culprit. A consumed or released nonce is still returned: a client's own call ended it,
and a session's result is verified against it.

**Cost** One more read for a repeat, and none for a new reservation.

**Tests** `repeated_reservation_does_not_return_a_nonce_that_is_recorded_as_lost`, and the simulator's checker of promise 3.
