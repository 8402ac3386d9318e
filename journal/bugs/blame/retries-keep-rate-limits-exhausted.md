# Retries kept the rate limits exhausted

**Found by** a model tester, in the area of links.

**Scripts** `retries_keep_rate_limits_exhausted`.

**Symptom** Five signers allowed 100 signatures/s each. After one pause of 2 s, a load of 70/s got 7 to 14 signatures/s for as
long as it lasted, and every reserved nonce was lost.

**Cause** Each session timed its own retries. An attempt that one signer refuses uses a token of all others, so the retries
emptied every bucket.

**Fix** `control/retries.rs` gives a tree a budget after a refusal: retries and hedges pause for 0.1 to 1 s, and then resume with
two per signature. The coordinator learns the reason by opening one report at a time per tree. A budget for all retryable failures
was rejected, because a failover or an approver's restart needs every retry at once. A fixed share such as 10% was rejected,
because it still exhausts a limit that is 95% used.

**Cost** A retry after `rate_limited` waits up to 1 s. A retryable failure that is sealed to another auditor may be a rate limit,
and pauses retries too [if it is frequent](undisclosed-failures-stop-retries.md). A reserved nonce that meets an empty bucket during the burst itself is still lost.

**Tests** `recovery::retries_do_not_keep_rate_limits_exhausted` in the simulator, over links of 0 to 450 ms and with own auditors,
and the unit test in `retries.rs`.
