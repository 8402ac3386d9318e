# A crash lost a coordinator's audit lines

**Found by** a model tester (operator's tools).

**Scripts** `crash_loses_audit_lines`.

**Symptom** After SIGKILL, the log lacked IDs whose signatures a client had, so the runbook's list was incomplete.

**Cause** Lines were collected for 50 ms after the answer.

**Fix** A session's result is returned only after its line is written. Lines that arrive during one write share the next. If the
write fails, a signing call answers `outcome_unknown`. A lookup still succeeds then, because a channel must be able to close on a
full disk.

**Cost** With an audit log, each result waits for one more write and sync, and a failing or blocked log stops new sessions.
Lookups and repeats then [precede their lines](blocked-audit-log-hangs-calls.md).
At 4,000 sessions/s with two signers (test profile, three cores of a busy machine, three alternating runs of 5 s), every session was
signed. The p99 was 14.1, 15.8 and 22.8 ms without a log, and 19.9, 24.1 and 19.5 ms with one.

**Tests** `client_access::signing_call_is_answered_only_after_its_audit_line`.
