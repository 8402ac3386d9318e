# A witness's restart silences a signer with many reservations

**Found by** a model tester.

**Symptom** With a raised quota, the healthy signer's sessions are recorded as failed.

**Cause** A step on its I/O thread grows with the number of reservations.

**Open** No fix was tried.

**Test** `test_witness_restart_silences_full_signer`, an expected failure
