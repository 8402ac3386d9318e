# A restart loses audit lines that neither the log nor its spool accepted

**Found by** a model, while fixing [the loss without a spool](bug-restart-loses-queued-audit-lines.md) (area access).

**Scripts** `restart_loses_queued_audit_lines`, without `has_spool`.

**Symptom** While the audit log and its spool both fail, a lookup returns a signature. After SIGTERM and a start with a working log, that lookup has
no line.

**Cause** The line waits in memory only.

**Fix** Open. Withholding every result was rejected, because it would keep channels from closing. Nothing else was attempted.

**Tests** The scenario, which is expected to fail.
