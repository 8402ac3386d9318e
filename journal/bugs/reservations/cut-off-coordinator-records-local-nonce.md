# A coordinator that is cut off with its site records a nonce that one replica holds

**Found by** a model, by reading, after [a returning site had issued local nonces](../../operating-replicated-signers.md#a-returning-site-issued-local-nonces).

**Symptom** A site is cut off during a call of `ReserveNonce`, and returns. The call succeeds. One later restart of a signer replica in that site loses the reservation.

**Cause** A replica that reaches no sibling issues local nonces, which keeps channels working after two failures. It cannot tell that case from a partition in which its parent is on the same side.
The coordinator repeats its insertion until the store answers, so it recorded the local nonce when the site returned.

**Fix** The coordinator can tell the cases apart, since only the partition takes its store. It cancels a round that ends while the store is not ready, waits for a linearizable read, and runs the round again.
It does so once per call, so a store that is slow but answers cannot starve reservations. Rejected: never issuing local nonces would stop every channel after two failures, and a flag for them in the reply would be a new record at each level.

**Cost** A reservation whose round ends during an election takes one more read and one more round.

**Tests** `coordinator_that_is_cut_off_with_one_replica_records_no_local_reservation` in the simulator.
