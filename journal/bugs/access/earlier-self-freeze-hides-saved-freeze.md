# An earlier self-freeze hides a saved freeze

**Found by** a model tester (area access).

**Scripts** `earlier_self_freeze_hides_saved_freeze`.

**Symptom** A restored signer freezes itself while one witness is down, is resumed, and is snapshotted. Both witnesses save a later freeze. The restored snapshot signs
through the witness that was down.

**Cause** To keep its owner's resumption, a signer that had frozen itself ignored each witness's next answer, whatever it was. The snapshot contained that state.

**Fix** It ignores only values of its own process or of the reported one, up to 256 versions beyond the report, and its later writes start another 256 higher.
Ignoring only the reported value would undo the resumption whenever the other witness has an earlier change, or counts more writes.

**Cost** A resumed signer freezes itself again if the returning witness has a change by a third process, which may be later than the resumption.

**Tests** The scenario, and `registers::self_freeze_covers_only_earlier_values_of_a_witness_that_was_down`.
