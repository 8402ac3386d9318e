# Occasional undisclosed failures stopped retries

**Found by** a model tester, in the area of overload control.

**Scripts** `undisclosed_failures_stop_retries`.

**Symptom** Below a group with its own audit key, an approver failed one call in ten. 7% of the sessions answered `outcome_unknown`,
although a retry would have been signed. This was an unreleased regression from [the retry budget](retries-keep-rate-limits-exhausted.md).

**Cause** Every retryable failure that was sealed to another auditor counted as `rate_limited`, and extended the pause of retries.

**Fix** Exhausted rate limits fail first attempts, whatever their client. Each tree, and each client on it, therefore has a score: failed first attempts
minus signed ones, within 8 of zero. An undisclosed reason pauses retries only while the tree's score is positive, and only for the clients whose own is.

| Rejected | Why |
|---|---|
| One score of all attempts, with a limit of a fifth | It was the first fix. The retries of a few sessions that always fail reached that limit, and paused every client. |
| Letting only failed retries extend the pause | Retries fail as often as first attempts. |
| A budget per client | Each of many clients would get its own burst of retries. |
| A flag for rate limits outside the sealed report | It would disclose a reason that the group has sealed. |

**Cost** While most first attempts of a client and of its tree fail with undisclosed reasons, that client's retries still pause, since the coordinator cannot
distinguish that from a rate limit. Below that share, retries can double the requests at an undisclosed limit.

**Tests** The scenario, and the unit tests in `control/retries.rs`.
