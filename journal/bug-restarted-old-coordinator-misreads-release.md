# A restarted old coordinator misreads a release

**Found by** a model, while fixing the related bug (area reserved nonces).

**Scripts** `restarted_old_coordinator_misreads_release`.

**Symptom** During an upgrade, an ID without a reservation is released while a coordinator of 8f30687 is down. That coordinator later
answers `invalid_request` for the ID, instead of `not_found`.

**Cause** A coordinator withholds the new kind of record only while it has a recent status from an old peer.

**Fix** Open. It remains of [the fix for running old peers](bug-old-coordinator-misreads-new-records.md). No further fix was attempted.
The scenario does not cover the record of a loss.

**Tests** `tests/scenarios/reservations/test_restarted_old_coordinator_misreads_release.py` is expected to fail.
