# A killed coordinator's late attempt made the takeover record a loss

**Found by** a model tester (reservations).

**Scripts** `late_attempt_overtakes_takeover`.

**Symptom** A killed coordinator's attempt reached a group after the takeover's check, and before the takeover's attempt. Every signer signed, but the session was
`nonce_lost` with the reason `interrupted`.

**Cause** A takeover's check marked only a [kept reply](killed-coordinator-loses-sent-attempts.md) that already existed. A check of an unused nonce left no mark, so the
takeover's signing request was refused. If the check was still waiting for an approver, a witness or the audit log, it found the nonce gone and reported a loss.

**Fix** A takeover's check also marks an unused nonce with the digest of its request. The signing request that consumes the nonce inherits the mark if its digest is equal.
A waiting check looks for a kept reply before it reports a loss. A mark holds no secret and causes no computation, so promise 2 is untouched.

Rejected: one more generation at the coordinator before it records `interrupted`. The late attempt can reach each child at another time, so no fixed number suffices.

**Cost** One map entry at each node for a takeover's check, within the limit on kept replies.

**Tests** The scenario, `takeover_check_before_the_first_request_allows_only_its_own_repeat`, `pending_takeover_check_passes_after_the_first_request_has_used_the_nonce`
and `takeover_check_does_not_make_a_released_nonce_live`. The simulator's nonce checker now accepts a takeover's check before the first signing request too, and still requires equal bytes.
