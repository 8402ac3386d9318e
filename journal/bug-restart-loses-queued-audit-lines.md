# A restart loses queued audit lines

**Found by** a model, while fixing the related bug (area access).

**Scripts** `restart_loses_queued_audit_lines`.

**Symptom** A coordinator is restarted, even with SIGTERM, while its audit log fails. A lookup that returned a signature during the
failure has no line.

**Cause** Lookups and repeats are served while the log fails, and their lines are queued only in memory.

**Fix** Open. It remains of [serving recorded sessions during that failure](bug-failing-audit-log-hides-recorded-session.md). No fix
was attempted. Repair the log before a restart.

**Tests** `tests/scenarios/access/test_restart_loses_queued_audit_lines.py` is expected to fail.
