# A nonce that was never recorded keeps its quota

**Found by** a model, while fixing [the leak of confirmed releases](releases-during-outage-leak-quota.md) (area reservations).

**Scripts** `unrecorded_nonce_keeps_quota`.

**Symptom** A coordinator crashes during a reservation, after one replica has issued its nonce. While that replica is unreachable, the ID expires and
is released, or is reserved again and signs. The coordinator restarts again, and the replica still holds the nonce after the link has returned.

**Cause** Neither a signed session nor the release of an expired ID wrote an entry to the log of cancellations, so the cancellation existed only in
memory.

**Fix** [Reconciliation](../../quota-reconciliation.md) replaced the log. No coordinator can tell from the store that an ID had an unrecorded attempt, but the holder lists it.

With the log, every signed session would have had to be logged. That was built, by removing the condition on the outcome from `Claim::get_cancellation`, and passes the scenario. It was not kept:

- In three pairs of runs with channel updates, on debug builds and an overloaded machine, it took 5 to 6% more CPU, and a backup grew from about 835 to 960 bytes per update.
- By the code, no checkpoint is written while any replica is down. Each coordinator that restarts then reads and repeats every session since the outage began.
- By the code, a replica's queue keeps 65,536 such cancellations, so at 2,000 updates/s the leak would return after 33 s of an outage.

**Tests** The scenario, and `unrecorded_attempt_of_a_signed_id_is_freed_at_a_replica_that_was_unreachable` in the simulator.

The script `killed_coordinators_leak_reserved_nonces` kills all coordinators twice while every signer stays reachable, and left 8 to 11 nonces on 21bc6881.
It passed four runs on debug builds, one of them with `--coordinators 3`: the first kill left 8 or 9 unrecorded nonces, and none remained at the end. The change that fixed it was not identified.
