# Occasional undisclosed failures stopped retries

**Found by** a model tester, in the area of overload control.

**Scripts** `undisclosed_failures_stop_retries`.

**Symptom** Below a group with its own audit key, an approver failed one call in ten. 7% of the sessions answered `outcome_unknown`,
although a retry would have been signed. This was an unreleased regression from [the retry budget](bug-retries-keep-rate-limits-exhausted.md).

**Cause** Every retryable failure that was sealed to another auditor counted as `rate_limited`, and extended the pause of retries.

**Fix** As in gRPC's retry throttling, each tree has a score: a retryable failure adds 4, and a signature subtracts 1. An undisclosed
reason pauses retries only from a score of 32. Letting only failed retries extend the pause was rejected, because retries fail
as often as first attempts.

**Cost** While over a fifth of a tree's attempts fail with undisclosed reasons, its retries still pause, since the coordinator cannot
distinguish that from a rate limit.

**Tests** The scenario and `undisclosed_failures_pause_retries_only_if_they_are_frequent`.
