# A rejected erasure counted as done

**Found by** a model tester.

**Symptom** After one start with a `timeout_ms` that the client rejects, a revoked commitment stayed in the store.

**Cause** Every `invalid_request` was taken for the answer to the erasure of a failed session.

**Fix** Only that answer's message counts, and `recover` validates the timeout.

**Rejected** A new field in the error would be missing from coordinators of ceed05a4.

**Cost** None.

**Tests** `test_rejected_erasure_keeps_revoked_commitment`
