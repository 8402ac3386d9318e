# Distinct lookups fill the audit spool

**Found by** a model, while fixing [the same for identical lookups](full-disk-exhausts-audit-spool.md) (area access).

**Scripts** `distinct_lookups_fill_audit_spool`.

**Symptom** The audit log and the spool share a full volume. After about 12,000 lookups of different sessions, that coordinator answers `outcome_unknown`
to every further one, until there is space. No record and no line of a returned result is lost.

**Cause** A result is [returned only once its line is durable](restart-loses-queued-audit-lines.md), and the spool reserves 4 MiB.

**Fix** The spool is deleted. A new result's line now precedes its *record*, so every recorded signature has a line without any lookup having to wait. A crash or
a full disk can lose the lines of lookups and repeats. The first start moves an existing spool to the log.

No design can both log every lookup durably and always answer it. A reserve of n bits has 2^n states, and a store with more than n sessions has more sets of them. So two runs that
returned different sets leave the same bytes, and after a crash they need different audit lines. Closing a channel matters more than the line of its lookup.

| Rejected | Why |
|---|---|
| A larger or compressed reserve | It only moves the limit. Each write to the log overwrites the reserve while the spool is in use. |
| Writing the lines to the record store | It usually shares the volume, and is finite too. |
| A quota per client | It would lower the limit of a deployment with one client. |

**Cost** A session still waits for one sync of the log and one commit, in the other order. A session whose log fails during its attempt answers
`outcome_unknown`, where the spool answered it.

**Tests** The scenario, and `signature_is_not_recorded_until_the_log_accepts_its_line`. The spool's other scenarios keep their faults.
`restart_loses_queued_audit_lines` now stops a coordinator whose new signature waits for its line. `second_start_erases_audit_spool` is deleted, since it
required a line for every lookup.
