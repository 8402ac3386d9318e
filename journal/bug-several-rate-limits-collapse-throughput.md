# A backlog does not drain behind several rate limits

**Found by** a model tester (reservations).

**Scripts** `several_rate_limits_collapse_throughput`.

**Symptom** Five signers are limited to 50 signatures/s, under 35 sessions/s with reserved nonces. After a coordinator's pause of 10 s, the tree
signed about 7/s for the remaining 46 s: 494 of 2,100 sessions, against 2,098 with one limited signer. No nonce was lost.

**Cause** By reading: each full signer books whichever check arrives when it has room, so they book different sessions, and a check needs all of them.
The booking of a check that failed elsewhere is not returned.

**Fix** Open, and not attempted. After `rate_limited`, the coordinator could bound a tree's concurrent checks, oldest first, so that all signers book
the same sessions.

**Tests** The scenario is expected to fail.
