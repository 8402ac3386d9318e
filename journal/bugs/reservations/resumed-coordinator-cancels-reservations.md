# A coordinator that resumes from a memory snapshot cancels recorded reservations

**Found by** a model's [independent check](../../independent-check.md), as one loss in a burst of faults that touched no signer.

**Symptom** A PostgreSQL coordinator's memory is copied while a `ReserveNonce` is in progress. The original records and answers it. Once the copy resumes,
the reservation is `lost`, and its session names a healthy signer. Under random load, that was 0 to 3 reservations per snapshot. No nonce signs twice, and the channel reconnects.

**Cause** By reading, the copy holds or draws the attempt ID that its original has recorded. It cancels that attempt when its round fails, or when the store returns
another value than its own, without comparing the ID with the record's. The frames were not traced far enough to tell which of these happens.

Two wrong guesses: calls that were still reading the store, or that waited for a paused signer, lost nothing. Neither did reservations that started after the
snapshot, since an attempt ID also depends on the nonce ID. The loss is certain only if the calls wait for a child that is disconnected.

**Scripts** resumed_coordinator_cancels_reservations, resumed_member_cancels_reservations. The second shows the same loss on a replicated and an embedded store.

**Fix** There are three changes:

1. Attempt numbers depend on the time too, since a copy repeats the random numbers of its original. Otherwise a signer also gets a second nonce under the recorded attempt ID, which a fetch may return.
2. A call whose insertion returns another record does not cancel an attempt that this record has.
3. A round that fails without a child's report, or ends while the store is not ready, releases nothing. It is cancelled once a linearizable read has shown that its attempt is not recorded.

**Rejected** Detecting the snapshot, which may leave no evidence. Reading before every cancellation, which would delay each refusal although the original cannot have recorded that round.

**Cost** Such a round keeps its quota for one more store round trip, or until the store is back. At most 8,192 wait, and further ones are cancelled at once. A group that resumes from a snapshot still releases the nonces of its rounds.

**Tests** The scenarios, the tests of `abandoned_attempts.rs`, and `copy_with_the_same_random_state_draws_another_attempt`.
