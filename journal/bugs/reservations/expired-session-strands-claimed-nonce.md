# An expired session stranded its nonce

**Found by** a model tester (claims).

**Scripts** expired_session_strands_claimed_nonce

**Symptom** After the session ID had expired, neither a repeat nor a release freed the parts.

**Cause** Both cancelled only if the session had a record.

**Fix** Both treat an expired ID as ended. A claim that the store confirms after the deadline of its call is now sent, so the case is also
rarer.

**Cost** None.

**Tests** The scenario, whose sessions are now signed, and `store_fault_at_any_step_loses_no_outcome`. No test reaches the cancellation for
an expired ID.
