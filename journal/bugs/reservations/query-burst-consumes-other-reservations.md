# A burst of queries destroyed other reservations

**Found by** a model tester, in the area of limits and guards.

**Scripts** `query_burst_consumes_other_reservations`.

**Symptom** While one client queried 60,000 reservations, another's sessions were recorded as `nonce_lost` with `quota_exceeded`.

**Cause** Queries bypassed admission, yet counted against the 32,768 unanswered requests of a link. The windows for signing and
reserving could exceed that sum too, and left out overdue requests.

**Fix** `control/shares.rs` bounds the unfinished rounds of each kind per child, so that their sum fits the link, and one flow
leaves a ninth to others. Queries wait in flows of their own.

**Cost** A query that gets no turn by its deadline answers `unknown`. One flow has about 2,700 queries in flight.

**Tests** `shares::burst_of_queries_leaves_the_link_to_sessions`, and the unit tests in `control/shares.rs`.
