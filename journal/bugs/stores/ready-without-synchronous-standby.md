# A coordinator stayed ready without its synchronous standby

**Found by** a model tester, PostgreSQL.

**Scripts**: `ready_without_synchronous_standby`, `known_27_standby_wait_exhausts_connections`.

**Symptom**: No call was answered, `/ready` stayed 200, and after 50 s the coordinator held 27 of the server's 30 connections.

**Cause**: Readiness meant that a connection was open. A backend that waits for a standby ignores both timeouts and its client's
disconnection.

**Fix**: The replacement of a timed-out connection ends its predecessor's backend, and probes an empty commit. If that takes 2 s,
the store fails calls at once until a probe completes. An idle store probes every 10 s. Ending a backend makes its commit visible
without the standby, which is safe because every read is confirmed by a later commit.

Rejected: changing readiness on the timeout itself, which one lost connection would trigger.

**Cost**: One empty commit per 10 s on an idle store with standbys.

**Tests**: `store_without_its_standby_is_not_ready_and_ends_its_waiting_backend`.
