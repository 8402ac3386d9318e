# Nobody can release a removed client's reservations

**Found by** a model tester (reserved nonces), as a lead from the code.

**Scripts** removed_client_strands_reservations

**Symptom** After a client's entry is removed, another client's release of its reservation answers `unauthorized`. The nonce keeps its quota until its signers restart.

**Cause** Only the owner may release a reservation, and none expires.

**Fix** None; the bug is open, and no fix was built. The operator can restore the entry and release as that client, as the scenario's control does.
Rejected: letting any client release an unlisted owner's nonces, or releasing them on a reload. One coordinator with an outdated or mistaken
configuration would then destroy confirmed reservations. A safe fix needs a new, explicit permission.

**Cost** None.

**Tests** The scenario, which is expected to fail.
