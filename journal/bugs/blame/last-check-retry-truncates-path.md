# The last retry of a check replaces a culprit's path

**Found by** a model, by reading (area blame).

**Scripts** None; the simulator shows it.

**Symptom** A leaf is at its rate limit, 150 ms from the coordinator. Of 27 sessions with reserved nonces that it refused, 4 named its top-level group as `late` instead of the leaf as `rate_limited`.

**Cause** A session repeats its check while 50 ms remain, and named the culprit of the last one. That one expired in transit.

**Fix** A check that ends as `late` replaces an earlier culprit only if it ran for half of the call's time, or extends that culprit's path.
Rejected: starting no check with less time than a round trip, which needs a latency that refused checks do not measure.

**Cost** If one node refuses for the first half of a call and another is late in the second, the call names the first.

**Tests** `last_retry_of_a_check_keeps_the_path_of_a_refusal`.
