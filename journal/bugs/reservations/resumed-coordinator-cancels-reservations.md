# A coordinator that resumes from a memory snapshot cancels recorded reservations

**Found by** a model's [independent check](../../independent-check.md), as one loss in a burst of faults that touched no signer.

**Symptom** A PostgreSQL coordinator's memory is copied while a `ReserveNonce` is in progress. The original records and answers it. Once the copy resumes,
the reservation is `lost`, and its session names a healthy signer. Under random load, that was 0 to 3 reservations per snapshot. No nonce signs twice, and the channel reconnects.

**Cause** By reading, the copy holds or draws the attempt ID that its original has recorded. It cancels that attempt when its round fails, or when the store returns
another value than its own, without comparing the ID with the record's. The frames were not traced far enough to tell which of these happens.

Two wrong guesses: calls that were still reading the store, or that waited for a paused signer, lost nothing. Neither did reservations that started after the
snapshot, since an attempt ID also depends on the nonce ID. The loss is certain only if the calls wait for a child that is disconnected.

**Fix** **Open.** It was found after the final checks had started, and no fix was built. By reading, one needs three changes, and the first two alone would only make the scenario pass:

1. Attempt numbers must depend on the time too, since a copy repeats the random numbers of its original. Otherwise a signer also gets a second nonce under the recorded attempt ID, which a fetch may return.
2. A call whose insertion returns another record must not cancel an attempt that this record has.
3. A failed round must be cancelled only after a linearizable read, since every round that was in progress at the snapshot fails. If that read fails, a reconciliation pass must free the quota. The round's release of the nonces that it has received must wait too.

**Tests** The scenario resumed_coordinator_cancels_reservations is expected to fail. It loses 10 of 10 reservations, and none after a restart instead.
