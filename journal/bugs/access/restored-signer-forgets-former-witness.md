# A signer that was rebuilt from a backup forgets its former witnesses

**Found by** a model tester.

**Symptom** A signer changes its witness, and is later restored from its current backup. `freeze` succeeds. A restore of the backup from before the change then signs.

**Cause** A signer's backup omits `config.witnesses`, so the former witness gets no freeze. It knows the removal only for the replica ID of the first machine.
By the code, `backup restore --witness` also forgets the witnesses that it replaces.

**Fix** The backup has the former witnesses, and `backup restore` writes them, with those that `--witness` replaces. The latter get one attempt
for each freeze and further ones in the background.

**Rejected** Making `freeze` depend on the replaced ones, which were usually lost with the signer.

**Cost** ceed05a4 cannot read the backup of a signer that has a former witness.

**Tests** `test_restored_signer_forgets_former_witness`.
