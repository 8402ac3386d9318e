# A restart loses audit lines that neither the log nor its spool accepted

**Found by** a model, while fixing [the loss without a spool](restart-loses-queued-audit-lines.md) (area access).

**Scripts** `restart_loses_queued_audit_lines`, without `has_spool`.

**Symptom** While the audit log and its spool both fail, a lookup returns a signature. After SIGTERM and a start with a working log, that lookup has
no line.

**Cause** The line waits in memory only.

**Fix** One rule for every call: a result is withheld unless its line is durable in the log or the spool. The table of IDs without a line is gone. It could
not survive a restart, and no other file is writable in that state.

**Cost** While both files fail, lookups and repeats on that coordinator answer `outcome_unknown`, so its channels close through another one. On a
full disk that starts after about 12,000 [distinct](full-disk-exhausts-audit-spool.md) results, which fill the spool's reserved space.

**Tests** The scenario, and `client_access::signature_is_withheld_while_neither_the_log_nor_its_spool_accepts_its_line`. Both expected the lookup to succeed,
and now expect it to succeed once the log works.
