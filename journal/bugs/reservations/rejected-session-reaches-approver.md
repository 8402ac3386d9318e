# A rejected session reaches the approver

**Found by** a model tester (reservations). It was a regression of [deciding a request in its check](slow-approval-loses-reserved-nonce.md).

**Scripts** `rejected_session_reaches_approver`.

**Symptom** A counterparty sends a wrong partial signature. The call answers `invalid_request`, but every approver has approved it, and it has
booked the signers' rate limits. An approver that allows one commitment per state then refuses the valid one.

**Cause** The coordinator verified the counterparty's part, and `expected_public_key`, only after the check.

**Fix** It validates the request against the reservation's record before any signer hears of it. Keeping that result for the attempt was rejected:
the attempt's ID and its metric belong to a claim, and a later generation needs new ones.

**Cost** The coordinator computes the session values twice for a reserved nonce, the first time without a slot. It was not timed alone.
A call can still be rejected as `overloaded` after its approval.

**Tests** The scenario, for an approver and for a rate limit.
