# An approval that times out loses a reserved nonce

**Found by** the simulator, once its checker required a documented cause for each lost reservation.

**Symptom.** In seed 1504, a signer with an approver passes the check, is slowed by up to 932 ms, and answers `unavailable`. The session records `nonce_lost`.

**Cause.** A check did not carry the request, so the approver was first asked when the nonce was already consumed. The same held for the rules,
the rate limit, the first failed write of an audit log, and a link's limit on requests.

**Fix.** The check carries the request, and whatever can refuse it is settled there: the rules, the approver's decision, a test write of an idle audit log,
the witness, and [a booking of the rate limit](../blame/burst-outlasts-rate-limit-queue.md). An approval is kept for 60 s, for exactly that request, nonce and approver.
A signing request that still meets a temporary fault, or that a group without checks has forwarded, waits and retries until its deadline. The link's limit
exempts it, since the quota of reserved nonces bounds such requests.

Rejected: retries alone, which lose the nonce in any outage over 8 s; a health probe of the approver, which misses one whose decisions time out; and returning a
refused nonce to its table, since the siblings have signed by then.

**Cost.** A check is as large as a signing request without its nonce path. An approver also decides sessions that then fail their check elsewhere, or whose
counterparty's part is invalid. A refused session leaves its reservation live, so the client must release it, as after a silent holder. A decision that outlasts
its call needs a repeat within 60 s. The test write of an audit log finds a full disk only where the file system supports `fallocate`.

**Tests.** `slow_signer_with_an_approver_loses_no_reservation`, `refusal_or_stalled_approver_consumes_no_reserved_nonce`, the signer's `checks` tests, and the scenarios
approver_outage_loses_reserved_nonces and full_audit_disk_loses_reserved_nonce, which both failed without the fix.
