# A second restore of one snapshot lifts a freeze

**Found by** a model, while reading the code for [another fix](witnesses-forget-freeze-of-stopped-signer.md) (area access).

**Scripts** `second_restore_lifts_freeze`.

**Symptom** A restored signer freezes itself. Its operator restores the same snapshot again, and that copy signs.

**Cause** The first copy's own freeze did not change its digest. It wrote the snapshot's settings over the original's freeze, and the second copy found its own settings there.

**Fix** A signer that freezes itself takes a reserved digest in the same step, before its next write.

**Cost** None.

**Tests** The scenario, and `registers::every_copy_of_one_snapshot_freezes_itself`.
