# A repeated check reused a booking that had left the backlog

**Found by** a model tester (reservations), as a lead.

**Scripts** None; a signer's test shows it.

**Symptom** A signer with a rate limit passed repeated checks beside a full backlog of newer bookings. By the code, 11 s of its rate could then arrive together, which exceeds the 8 s of an attempt and loses nonces.

**Cause** [Bookings drain](slow-approver-exhausts-other-rate-limit.md) at the limit's rate. A repeated check passed with a booking of up to 4 s ago, and its request could follow another 4 s later.

**Fix** A repeated check renews a booking that is still in the backlog, and otherwise needs a new one. The bound is 7 s again.

Rejected: always renewing it and adding it to the backlog, with which sessions that repeat their checks for a stalled approver would exclude other trees.

**Cost** A session that repeats its check counts against the backlog again, so near the limit it can get the temporary `rate_limited`.

**Tests** `repeated_check_needs_a_new_booking_once_its_own_has_left_the_backlog`.
