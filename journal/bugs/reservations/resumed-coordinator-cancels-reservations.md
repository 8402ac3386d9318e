# A coordinator that resumes from a memory snapshot cancels recorded reservations

**Found by** a model's [independent check](../../independent-check.md), as one loss in a burst of faults that touched no signer.

**Symptom** A PostgreSQL coordinator's memory is copied while a `ReserveNonce` is in progress. The original records and answers it. Once the copy resumes,
the reservation is `lost`, and its session names a healthy signer. Under random load, that was 0 to 3 reservations per snapshot. No nonce signs twice, and the channel reconnects.

**Cause** By reading, the copy holds or draws the attempt ID that its original has recorded. It cancels that attempt when its round fails, or when the store returns
another value than its own, without comparing the ID with the record's. The frames were not traced far enough to tell which of these happens.

Two wrong guesses: calls that were still reading the store, or that waited for a paused signer, lost nothing. Neither did reservations that started after the
snapshot, since an attempt ID also depends on the nonce ID. The loss is certain only if the calls wait for a child that is disconnected.

**Fix** **Open.** No fix was attempted, since the bug was found after the last change of the code. A coordinator could read the record before each cancellation, or leave those cancellations to the reconciliation pass.

**Tests** The scenario resumed_coordinator_cancels_reservations is expected to fail. It loses 10 of 10 reservations, and none after a restart instead.
