# New nodes accepted revoked keys, and a dropped client could return

**Found by** a model tester (a custodian's deployment from a manifest).

**Scripts** `new_nodes_accept_revoked_key`, `dropped_client_regains_access`.

**Symptom** A new group accepted a coordinator's key that every node had revoked. A dropped client signed again once another owner got its name.

**Cause** Neither requests nor bundles had revocations, and a certificate that left the bundle was forgotten.

**Fix** A request has the revocations of its owner's present directories. The bundle unites them with the keys of dropped clients, services, signers
and groups, the review lists them, and `--confirm` adds them to every directory. The CA's owner gets a file for every certificate that leaves the
bundle.

**Rejected** Also revoking a dropped replica or witness. The first serves until its successor does, and the second [still gets
freezes](restore-with-former-witness-lifts-freeze.md).

**Cost** A request or bundle with revocations has a field that ceed05a4 rejects.

**Tests** The scenarios.
