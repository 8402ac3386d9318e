# Servers dropped live peers and kept dead connections

**Found by** a model tester, guards.

**Scripts**: `known_30_replication_port_limits`, `known_30_stuck_client_is_not_closed`.

**Symptom**: The replication port closed a peer's connection after 100 cancelled calls, and kept one without a preface. The API
kept connections whose client had stopped reading.

**Cause**: h2 allows 20 calls that are cancelled before they are accepted. hyper's keepalive starts only after the preface, and
ends a connection only once it has written a GOAWAY frame.

**Fix**: The replication port and the example approver allow 16,384 such calls. A listener's stream fails a connection without a
preface after 40 s, and every accepted socket has a `TCP_USER_TIMEOUT` of 40 s.

**Cost**: A peer that reads nothing for 40 s while data waits for it must reconnect.

**Tests**: `streamed_connection_times_out_only_without_a_complete_preface`, and the scenarios `replication_port_limits` and
`stuck_client_is_not_closed`.
