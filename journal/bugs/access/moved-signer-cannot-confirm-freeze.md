# A restored signer kept its lost address

**Found by** a model tester (operator's tools).

**Scripts** `moved_signer_cannot_confirm_freeze`.

**Symptom** `freeze` failed although the only replica had confirmed.

**Cause** `backup restore --address` appended to the descriptor.

**Fix** `backup restore --lost-address` removes an address, and the runbook uses it. Without it, the command names each address that
remains. No rule can infer it: a lost replica and a stopped one give `restore` and `freeze` the same inputs, and `freeze` must fail
for the stopped one, which would return unfrozen. Guessing [hid a running replica](restore-hides-running-replica-from-freeze.md).

**Cost** The owner must name the lost address.

**Tests** The scenario. It expected exit status 0 without that knowledge, which no correct system can give. It now expects 0 for a
lost replica and 1 for a stopped one. `ceremony::replica_from_a_backup_stays_frozen_and_is_in_its_descriptor`.
