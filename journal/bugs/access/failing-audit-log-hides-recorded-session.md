# A failing audit log hid recorded sessions

**Found by** a model tester (the fixes to reloads, audit logs and the runbook).

**Scripts** `failing_audit_log_hides_recorded_session`.

**Symptom** A repeat answered `outcome_unknown`, while new sessions were still signed and recorded without a line.

**Cause** Every signing call needed its own line, and nothing stopped new sessions.

**Fix** A call that started no attempt is treated as a lookup. The coordinator starts no session and keeps the lines, as for [a
blocked log](blocked-audit-log-hangs-calls.md).

**Cost** See there.

**Tests** The scenario, which also checks the rejection and the recovery.
`client_access::signing_call_is_answered_only_after_its_audit_line` expected the faulty answer, and now expects the signature and,
after the repair, its line.
