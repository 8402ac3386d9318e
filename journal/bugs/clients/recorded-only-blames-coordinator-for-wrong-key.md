# A lookup with a wrong `expected_public_key` blamed the coordinator

**Found by** a model tester (clients).

**Scripts** `recorded_only_blames_coordinator_for_wrong_key`.

**Symptom** With pins, `sign --recorded-only` with a key that the request does not select answered `outcome_unknown` on every repeat. 8f30687 has it too.

**Cause** The client sent the pinned key in place of the caller's, and then compared the correct reply with the caller's.

**Fix** If the two differ, the client answers `invalid_request` and sends nothing.

**Cost** None.

**Tests** The scenario.
