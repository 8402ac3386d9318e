# A restored signer kept its lost address

**Found by** a model tester (operator's tools).

**Scripts** `moved_signer_cannot_confirm_freeze`.

**Symptom** `freeze` failed although the only replica had confirmed.

**Cause** `backup restore --address` appended to the descriptor.

**Fix** It replaces a single address. Among several it cannot tell which is the lost one, so the runbook has the owner remove it.

**Cost** None.

**Tests** `ceremony::replica_from_a_backup_stays_frozen_and_is_in_its_descriptor`.
