# A coordinator of 8f30687 deletes the release that follows a claim

**Found by** a model tester (reservations). Open.

**Scripts** `tests/scenarios/reservations/test_old_coordinator_deletes_late_release.py`

**Symptom** During an upgrade with retention, a holder refuses the takeover of a nonce whose ID is older than the horizon. The release answers `consumed`, but the repeats still answer `outcome_unknown`,
and the unused parts keep their quota. No signature is lost.

**Cause** The sweep of 8f30687 takes `released/ID` for the consumption of a reservation with that name, finds none, and deletes it. By reading, it also deletes the later claims `N/ID`.

**Fix** None was attempted, since the sweep is released code and both ways around it change the stored format. A key that does not end in the ID would never expire.
A new key prefix needs its own rules for expiry and export. The manual says to repeat the release after the upgrade.

**Cost** None.

**Tests** The scenario is an expected failure. It needs a build of 8f30687.
