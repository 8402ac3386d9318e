# Shared reservations keep their quota after a new audit key

**Found by** a model tester.

**Symptom** No parent can cancel them, so 80 of 120 channels get no nonce.

**Cause** An entry does not name its audit key.

**Open** No fix was tried.

**Test** `test_replaced_coordinator_leaks_shared_quota`, an expected failure
