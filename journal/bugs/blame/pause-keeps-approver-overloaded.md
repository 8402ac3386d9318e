# Retries kept an approver overloaded

**Found by** a model tester, in the area of clients and approvers.

**Scripts** `pause_keeps_approver_overloaded`, `retries_keep_approver_overloaded`.

**Symptom** After one pause or burst, an approver with 10 workers and 300 ms per decision worked at its capacity while nothing was
signed.

**Cause** The signer made every call at once, so each timed out in the approver's queue, and its retry joined that queue again.

**Fix** `control/concurrency.rs` halves the concurrent calls after a timeout that no later call has overtaken, and raises them
with each answer. Other requests wait in the signer, which the coordinator's window then sees as an ordinary queue. A budget at
the coordinator was rejected: it cannot read every report, several coordinators share the approver, and each failure would still
cost a nonce.

**Cost** For up to 10 s after an approver has hung, its signer makes fewer calls at once, and a request fails after up to three
quarters of its time instead of the policy's timeout.

**Tests** `requests_wait_in_the_signer_after_calls_time_out_at_the_approver`, and the unit tests in `concurrency.rs`.
