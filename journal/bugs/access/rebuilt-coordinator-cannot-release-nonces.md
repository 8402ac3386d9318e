# A rebuilt coordinator could not release reservations

**Found by** a model tester (reloads).

**Scripts** `rebuilt_coordinator_cannot_release_nonces`.

**Symptom** After the runbook's steps for a compromised coordinator, old reservations kept the quota full.

**Cause** A release identifies nonces by a hash under the audit key, which those steps replace.

**Fix** That section restarts every signer and group. Keeping the old key for releases would miss the intruder's reservations,
whose IDs nobody knows.

**Cost** Every channel reconnects, as that section already required.

**Tests** The scenario.
