# A repeated freeze is reported as saved, and never written

**Found by** a model tester (area access).

**Scripts** `repeated_freeze_is_reported_as_saved`.

**Symptom** A frozen signer that is cut off from its witnesses is resumed, snapshotted and frozen again. `freeze` names no witness, and the restored snapshot signs.

**Cause** The first freeze's value counted as the record of the second, because only digests were compared. The snapshot knew that value.

**Fix** A value records only the change for which it was created. Each freeze of a frozen signer counts as a change too, because another execution may have been resumed.

**Cost** Each `freeze` or reload of a frozen signer costs one write at each witness.

**Tests** The scenario, and `registers::freeze_is_written_again_after_a_resumption_that_the_witness_has_missed`.
