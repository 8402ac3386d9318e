# A backlog did not drain behind several rate limits

**Found by** a model tester (reservations).

**Scripts** `several_rate_limits_collapse_throughput`.

**Symptom** Five signers are limited to 50 signatures/s, under 35 sessions/s with reserved nonces. After a coordinator's pause of 10 s, the tree
signed about 7/s for the remaining 46 s: 494 of 2,100 sessions, against 2,098 with one limited signer. No nonce was lost.

**Cause** Each full signer booked whichever check arrived when it had room, so they booked different sessions, and a check needs all of them.

**Fix** The random end of a check's ID, which is the same at every signer, is its rank from 0 to 1. A signer books a check only if it also has room for that
share of the checks that it refused on the same tree in about the last 250 ms. Every signer thus takes the lowest ranks, and one with a higher limit takes a superset.
No message changes, and it works with any number of coordinators and below another auditor.

| Simulated, 16 s, with 400 or 100 pending sessions | Allowed, without the burst | Before | After |
|---|---|---|---|
| 20/s each, a link of 100 ms, groups with their own auditor | 320 | 92 | 335 |
| 20/s each, with an approver at each | 320 | 155 | 269 |
| 5 to 7/s | 80 | 10 | 84 |
| 2 or 3/s | 32 | 5 | 33 |
| 1/s each, the same link | 16 | 5 | 16 |

Those runs preceded one change: the refusals now count without the latest one, since two of the signer's tests showed that a single repeated request competed with itself.
With it, five runs of the scenario on real processes signed 352 to 360 sessions, where the limit allows 320 and a burst.

Rejected by reasoning:

- Bounding a tree's concurrent checks at the coordinator. A session without a check of its own learns neither a loss nor a refusal, and another auditor hides the reason.
- Returning the bookings of a failed check. That needs a new message, and the next check to arrive would take the room again.
- A rank per session instead of per check. A client could choose it, and a lasting overload would starve the high ranks.

**Cost** While a tree's checks are refused, one can get the temporary `rate_limited` although the backlog has room for it alone. It is repeated with a new rank.
Signers of an earlier release still take the first check to arrive.

**Tests** The scenario, and `backlog_drains_at_the_lowest_rate_limit` in the simulator.
