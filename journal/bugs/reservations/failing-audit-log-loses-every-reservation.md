# A replica without its audit log kept getting reservations

**Found by** a model tester (links).

**Scripts** failing_audit_log_loses_every_reservation, blocked_audit_log_keeps_losing_reservations

**Symptom** Each reservation succeeded and was then lost, although the sibling worked.

**Cause** The signer issued nonces that it could not use, and a failed reserved attempt left no mark at its parent.

**Fix** While the last write has failed, or the current one has taken 1 s, the signer answers reserving requests and checks with
`unavailable`. Such a request also retries the last unwritten line, as a refusal, so recovery needs no signing request. An empty write would
not show a full disk. A parent also moves reservations from a replica whose reserved attempt has failed retryably.

**Cost** The attempts that first met the fault were lost, until [checks tested the log](slow-approval-loses-reserved-nonce.md).

**Tests** `reserved_nonces_are_unavailable_until_a_blocked_or_failed_log_recovers`.
