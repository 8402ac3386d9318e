# A blocked audit log hung a coordinator's calls

**Found by** a model tester (the fixes to reloads, audit logs and the runbook).

**Scripts** `blocked_audit_log_hangs_calls`.

**Symptom** Sessions and lookups got no answer, and the coordinator stayed ready, so clients did not leave it.

**Cause** Results waited for their lines without a limit, and the log's state had no effect on readiness.

**Fix** After a failed write, or one of over 1 s, no call waits any longer. The coordinator then behaves as with a read-only
store: it is not ready, rejects new sessions and reservations before they use a nonce, and serves lookups and repeats. Unwritten
lines stay queued and are retried each second, which also detects the recovery. A timeout alone was rejected: the coordinator
would go on signing without a log. Shutdown waits 1 s at most for the log.

**Cost** A failing log stops that coordinator's signing. Late answers and lines that a restart lost were
[fixed later](restart-loses-queued-audit-lines.md).

**Tests** The scenario, which also checks readiness and the metric, and
`client_access::signing_call_is_answered_only_after_its_audit_line`.
