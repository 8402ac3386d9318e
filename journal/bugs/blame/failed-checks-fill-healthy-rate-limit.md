# Checks that fail elsewhere fill a healthy signer's rate limit

**Found by** a model tester, as a lead, and reproduced in the simulator.

**Scripts** None.

**Symptom** One signer's approver is down, and another signer is limited to 10 signatures/s, under 8 sessions/s with reserved nonces and a timeout of 4 s.
23 of 66 calls answered `outcome_unknown` with the healthy signer and `rate_limited`, and the others named the approver's signer. Nothing is recorded, and no nonce is lost.

**Cause** A session repeats its check until its deadline, and [a drained booking](repeated-check-reuses-drained-booking.md) needs a new one. The checks therefore exceed
the limit although the sessions do not. A check ends with its first failure, which is the limited signer's if that answers sooner.

**Fix** Checks and bookings are [gone](../../binding-sign.md): a healthy signer signs once and keeps its reply. Before that, [ranks](../reservations/several-rate-limits-collapse-throughput.md) let the backlog drain once the approver returns, but do not change the culprit. These options were rejected by reasoning:

- Booking less for a repeated check. The signer cannot tell a check that has failed elsewhere from one whose request is about to arrive, and too many of those lose their nonces.
- Preferring an earlier check's culprit to `rate_limited`. That names a subtree that may have recovered.
- Holding a check instead of refusing it. Held checks would fill the link's 3,072 queries, and book for rounds that have ended.

**Cost** None.

**Tests** `failing_approver_is_named_beside_a_rate_limit_above_the_load` in the simulator.
