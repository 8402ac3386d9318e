# A paused coordinator blamed a healthy child

**Found by** a model tester, in the area of client histories.

**Scripts** `paused_coordinator_blames_healthy_child`.

**Symptom** After a pause of the coordinator, sessions with reserved nonces were recorded with a healthy child as `late`.

**Cause** A round counted the pause as time that its children had used, or was sent after it with no time left.

**Fix** A late heartbeat tick marks a pause. A round names no child for that time, and one with a reserved nonce gets it back.
That alone did not cover an attempt that was not yet sent, which now has a timeout of its own.

**Cost** A call that such a pause makes late has no culprit.

**Tests** `blame_sharing::pause_of_the_coordinator_is_evidence_against_no_child`.
