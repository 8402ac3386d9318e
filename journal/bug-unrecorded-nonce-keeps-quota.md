# A nonce that was never recorded keeps its quota

**Found by** a model, while fixing [the leak of confirmed releases](bug-releases-during-outage-leak-quota.md) (area reservations).

**Scripts** `unrecorded_nonce_keeps_quota`.

**Symptom** A coordinator crashes during a reservation, after one replica has issued its nonce. While that replica is unreachable, the ID expires and
is released, or is reserved again and signs. The coordinator restarts again, and the replica still holds the nonce after the link has returned.

**Cause** Neither a signed session nor the release of an expired ID writes an entry to the log of cancellations, so the cancellation exists only in
memory.

**Fix** Open. None was attempted. Logging these cancellations too would add a record to every session with a reserved nonce. Another release of the ID
frees the quota.

**Tests** The scenario, which is expected to fail.
