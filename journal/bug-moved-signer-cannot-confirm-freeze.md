# A restored signer kept its lost address

**Found by** a model tester (operator's tools).

**Scripts** `moved_signer_cannot_confirm_freeze`.

**Symptom** `freeze` failed although the only replica had confirmed.

**Cause** `backup restore --address` appended to the descriptor.

**Fix** None; it is open. Replacing a single address [hid a running replica from `freeze`](bug-restore-hides-running-replica-from-freeze.md),
which is worse, and was undone. Only the owner knows which address is lost, so the command and the runbook ask them to remove it.

**Cost** Until then, `freeze` stops the replica but exits with 1.

**Tests** The scenario, which is expected to fail.
