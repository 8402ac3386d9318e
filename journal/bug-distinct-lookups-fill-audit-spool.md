# Distinct lookups fill the audit spool

**Found by** a model, while fixing [the same for identical lookups](bug-full-disk-exhausts-audit-spool.md) (area access).

**Scripts** `distinct_lookups_fill_audit_spool`, which is expected to fail.

**Symptom** The audit log and the spool share a full volume. After about 12,000 lookups of different sessions, that coordinator answers `outcome_unknown`
to every further one, until there is space. No record and no line of a returned result is lost.

**Cause** A result is [returned only once its line is durable](bug-restart-loses-queued-audit-lines.md), and the spool reserves 4 MiB.

**Fix** None is possible that keeps both promises. A reserve of n bits has 2^n states, and a store with more than n sessions has more sets of them. So two runs that
returned different sets leave the same bytes, and after a crash they need different audit lines. The coordinator withholds the result, since the client can
ask another coordinator or wait for space, whereas a lost line never returns.

| Rejected | Why |
|---|---|
| A larger or compressed reserve | It only moves the limit. Each write to the log overwrites the reserve while the spool is in use. |
| Writing the lines to the record store | It usually shares the volume, and is finite too. |
| A quota per client | It would lower the limit of a deployment with one client. |

**Cost** None.

**Tests** The scenario. Its volume leaves the spool 128 KiB, so 1,000 sessions suffice.
