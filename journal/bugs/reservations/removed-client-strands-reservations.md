# Nobody could release a removed client's reservations

**Found by** a model tester (reserved nonces), as a lead from the code.

**Scripts** removed_client_strands_reservations

**Symptom** After a client's entry was removed, another client's release of its reservation answered `unauthorized`. The nonce kept its quota until its signers restarted.

**Cause** Only the owner could release a reservation, and none expires.

**Fix** A client's `release_nonces_of` names the identities whose reservations it may release, within its `trees` and `id_prefix`. It cannot sign with them.
Rejected: letting any client release an unlisted owner's nonces, which the scenario first demanded, or releasing them on a reload. One coordinator with an
outdated configuration, or a temporary suspension, would then let a stranger destroy confirmed reservations. Extending `read_records_of` would have given
that power to existing entries.

**Cost** The operator must grant the permission. An ID that was never recorded can still be freed only by its owner.

**Tests** The scenario. It now also checks that the removal alone permits nothing, and that the signers' quota is freed.
