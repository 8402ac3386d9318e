# The end of a reservation cancels the one with the same ID in another store

**Found by** a model tester.

**Symptom** Two stores with different `store.name` have one audit key and use the same signers. When a client consumes or releases a nonce ID in one of them, its live reservation
with that ID in the other is lost, without any fault. That session answers `nonce_lost`, and names a healthy signer.

**Cause** Every ending cancels the family of attempts of its nonce ID (`finish_reservation`). `AttemptKey` in `reservation/commitment.rs` derives a family from the audit key,
the client's name and the nonce ID. Unlike a label's key, it does not depend on the store.

**Fix** **Open.** Hash an identity of the store into the family, such as the one that labels have. A recorded reservation has its attempt ID, from which its family follows,
so earlier reservations stay cancellable.

**Tests** The scenario equal_nonce_id_cancels_reservation_of_other_store is expected to fail, for a session and for a release.
