# A slow approver exhausts another signer's rate limit

**Found by** a model tester (overload), as a lead.

**Scripts** None; a signer's test shows it.

**Symptom** With 9 sessions/s with reserved nonces, a rate limit of 10 at one signer and an approver of 3.5 s at another, 15 of 126 answered `rate_limited`.

**Cause** A passed check [books the rate limit](burst-outlasts-rate-limit-queue.md) until its request arrives, and a tree could hold 2 s of bookings.
With an approver of 3.5 s, that admitted 2 / 3.5 of the rate.

**Fix** Bookings leave the backlog at the limit's rate, as in a leaky bucket. A burst is cut off as before, and requests that arrive late are admitted at the full rate.
A stalled approver could then release the whole stall's bookings at once, so a coordinator repeats a check that took 4 s, the lifetime of a booking. The approval is
kept, so the second check is fast. At most 7 s of the rate then arrive together, of which the bucket absorbs one, and an attempt has at least 8 s.

Rejected: a shorter lifetime, with which a slow store releases claims at a multiple of the rate and loses their nonces, and one bucket per tree, with which several trees do.

With real processes, 13 of 126 sessions answered `rate_limited` before the fix, and none after it.

**Cost** One more round trip after a check of 4 s or more.

**Tests** `requests_that_wait_for_another_signer_are_booked_at_the_rate_limit` and `check_that_outlasts_its_bookings_is_repeated`.
