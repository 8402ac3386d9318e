# A nonce that was never recorded keeps its quota

**Found by** a model, while fixing [the leak of confirmed releases](bug-releases-during-outage-leak-quota.md) (area reservations).

**Scripts** `unrecorded_nonce_keeps_quota`.

**Symptom** A coordinator crashes during a reservation, after one replica has issued its nonce. While that replica is unreachable, the ID expires and
is released, or is reserved again and signs. The coordinator restarts again, and the replica still holds the nonce after the link has returned.

**Cause** Neither a signed session nor the release of an expired ID wrote an entry to the log of cancellations, so the cancellation existed only in
memory.

**Fix** The release of an expired ID now logs its cancellation before it answers. It answers `expired` even if that write fails.

The signed session is **open**. No coordinator can tell that an ID had an unrecorded attempt, since only the crashed one and the unreachable replica knew.
Every signed session would have to be logged. Another release of the ID frees the quota.

**Cost** One write for each release of an expired ID.

**Tests** The scenario. Its case `signed` is expected to fail.
