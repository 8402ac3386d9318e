# `psbt sign` leaked reservations if it could not write its output

**Found by** a model tester.

**Symptom** With a mistyped `--output` directory, all reservations of round 1 stayed, and no ID was printed.

**Cause** Only a failed reservation released the others.

**Fix** Every error before the PSBT is written or printed releases them.

**Rejected** Creating the file first does not cover a full disk or a closed pipe.

**Cost** None.

**Tests** `test_psbt_unwritable_output_leaks_reservations`
