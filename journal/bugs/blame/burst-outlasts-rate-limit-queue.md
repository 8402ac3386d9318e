# A burst outlasts the queue of a low rate limit

**Found by** a model tester, in the area of overload control.

**Scripts** `burst_outlasts_rate_limit_queue`.

**Symptom** With `max_signatures_per_second = 2`, 11 of 40 simultaneous sessions with reserved nonces are recorded as `nonce_lost`.

**Cause** A check fails only while requests already wait for the rate limit, so all checks of a burst pass before its first signing
request arrives. The signer then queues more requests than it can sign before their attempts expire.

**Fix** A check that passes books the rate limit for 4 s, and a signer books at most 3 s of its rate, 2 s of it for one tree. The other checks fail as `rate_limited`,
which consumes nothing. This is one case of [the rule for temporary refusals](../reservations/slow-approval-loses-reserved-nonce.md). Rejected: taking the token at the
check, which would let a parent collect tokens and exceed the burst size.

Queued requests with reserved nonces also took every token from ordinary sessions. While those arrive, bookings beyond half of the bucket now get half of the rate.

**Cost** Sessions that pass this signer's check and wait for another hold their bookings, which [now drain at the limit's rate](slow-approver-exhausts-other-rate-limit.md).

**Tests** `burst_far_above_a_rate_limit_loses_no_nonce`, `sessions_with_reserved_nonces_leave_half_of_a_rate_limit_to_others`, and the scenario. That uses a limit of 1 and a round trip of 200 ms instead of 2 and 60 ms,
at which one run lost only two nonces.
