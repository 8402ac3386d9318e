# A coordinator of 8f30687 deleted the release that follows a claim

**Found by** a model tester (reservations).

**Scripts** `old_coordinator_deletes_late_release`

**Symptom** During an upgrade with retention, a holder refuses the takeover of a nonce whose ID is older than the horizon. The release answers `consumed`, but the repeats still answer `outcome_unknown`,
and the unused parts keep their quota. No signature is lost.

**Cause** The sweep of 8f30687 takes `released/ID` for the consumption of a reservation with that name, finds none, and deletes it. By reading, it also deletes the later claims `N/ID`.

**Fix** All coordinators now upgrade together, so none of 8f30687 sweeps a store beside a current one. The current sweep keeps such a record while its reservation exists.
Two changes of the stored format were rejected. A key that does not end in the ID would never expire, and a new key prefix needs its own rules for expiry and export.

**Cost** None.

**Tests** `consumption_with_a_prefix_stays_while_its_reservation_exists`. The scenario needed a build of 8f30687, and was deleted.
