# A signer that was rebuilt from a backup forgets its former witnesses

**Found by** a model tester.

**Symptom** A signer changes its witness, and is later restored from its current backup. `freeze` succeeds. A restore of the backup from before the change then signs.

**Cause** A signer's backup omits `config.witnesses`, so the former witness gets no freeze. It knows the removal only for the replica ID of the first machine.
By the code, `backup restore --witness` also forgets the witnesses that it replaces.

**Fix** **Open.** Put the file into the backup, and let `backup restore` write it, with the backup's own witnesses added.

**Tests** `test_restored_signer_forgets_former_witness` is expected to fail.
