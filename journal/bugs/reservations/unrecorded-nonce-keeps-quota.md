# A nonce that was never recorded keeps its quota

**Found by** a model, while fixing [the leak of confirmed releases](releases-during-outage-leak-quota.md) (area reservations).

**Scripts** `unrecorded_nonce_keeps_quota`.

**Symptom** A coordinator crashes during a reservation, after one replica has issued its nonce. While that replica is unreachable, the ID expires and
is released, or is reserved again and signs. The coordinator restarts again, and the replica still holds the nonce after the link has returned.

**Cause** Neither a signed session nor the release of an expired ID wrote an entry to the log of cancellations, so the cancellation existed only in
memory.

**Fix** The release of an expired ID now logs its cancellation before it answers. It answers `expired` even if that write fails.

The signed session is **open**. No coordinator can tell that an ID had an unrecorded attempt, since only the crashed one and the unreachable replica knew.
Every signed session would have to be logged. That was built, by removing the condition on the outcome from `Claim::get_cancellation`, and passes the scenario. It was not kept:

- In three pairs of runs with channel updates, on debug builds and an overloaded machine, it took 5 to 6% more CPU, and a backup grew from about 835 to 960 bytes per update.
- By the code, no checkpoint is written while any replica is down. Each coordinator that restarts then reads and repeats every session since the outage began.
- By the code, a replica's queue keeps 65,536 such cancellations, so at 2,000 updates/s the leak would return after 33 s of an outage.

The leak takes two stops of a coordinator and an outage, and costs one nonce for each reservation that the crash interrupted. Another release of the ID, or the holder's restart, frees it.

**Cost** One write for each release of an expired ID.

**Tests** The scenario. Its case `signed` is expected to fail.

The script `killed_coordinators_leak_reserved_nonces` kills all coordinators twice while every signer stays reachable, and left 8 to 11 nonces on 21bc6881.
It passed four runs on debug builds, one of them with `--coordinators 3`: the first kill left 8 or 9 unrecorded nonces, and none remained at the end. The change that fixed it was not identified.
