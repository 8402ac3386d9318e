# The example approver's sighash types depended on the input count

**Found by** a model tester, area reloads.

**Scripts** `approver_sighash_all_depends_on_input_count`.

**Symptom** `SIGHASH_ALL` was refused with 2 inputs and approved with 50.

**Cause** The check of a PSBT tried only `SIGHASH_DEFAULT`, while that of a summary allowed both.

**Fix** Both allow both, which cover the same data.

**Cost** Up to two hashes per input.

**Tests** The scenario.
