# The concurrency limit outlasted an approver's stall

**Found by** a model tester, in the area of overload control.

**Scripts** `approver_stall_outlasts_recovery`.

**Symptom** For 6 to 7 s after an approver had recovered from a stall, sessions failed with `unavailable`, and some lost their
reserved nonces. This was an unreleased regression from [the concurrency limit](pause-keeps-approver-overloaded.md).

**Cause** Each timeout period of the stall halved the limit, although no queue caused the timeouts. An approver with a high latency
then raised it slowly, and requests expired in the signer without a call.

**Fix** A request with a reserved nonce bypasses the limit. The first answer after two or more halvings restores the concurrency at
which the previous call was answered. Removing the limit while nothing is answered was rejected, because an overloaded approver
also answers nothing in time. Failing checks while requests wait was rejected, because it does not protect nonces that are already claimed.

**Cost** The limit does not protect an approver from requests with reserved nonces. One whose call times out in the approver's own
queue still loses its nonce.

**Tests** The scenario, `requests_with_reserved_nonces_bypass_the_concurrency_limit` and
`first_answer_after_a_stall_restores_the_concurrency`.
