# Documented steps failed in a deployment from the ceremony

**Found by** a model tester (a custodian's deployment from a manifest).

**Scripts** `revoke_fails_in_ceremony_client`, `ceremony_cannot_add_second_coordinator`.

**Symptom** `certificate revoke` exited with 1 in every client's directory, and a second coordinator was refused without a remedy.

**Cause** `ceremony.json` was taken for a cluster file. The embedded store must be converted first, which the error did not say.

**Fix** That file is skipped, and the error names `store init`, after which the merge succeeds.

**Rejected** Converting the store in `--confirm`, which runs beside a running coordinator.

**Cost** None.

**Tests** The scenarios.
