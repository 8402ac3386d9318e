# A wrong clock freed the example approver's limit

**Found by** a model tester, area clients.

**Scripts** `approver_started_with_clock_behind_forgets_spends`.

**Symptom** An approver that had started with its clock two days behind granted its limit again after a restart. So did one
that restarted with its clock ahead.

**Cause** The file held dates, so one process compared another's clock with its own.

**Fix** The file holds each approval's remaining time, which only a running approver's monotonic clock reduces. It is saved with
each spend and every 10 s. A random ID per renewal tells a process whether the time that it has measured still applies, so processes
can share the file. Dating an approval by the later of two clocks was rejected: a restart with the clock ahead would still free the
limit. So was the boot ID with the uptime, which differs between the time namespaces of one boot.

**Cost** Downtime and suspension do not count towards the 24 hours, nor do up to 10 s before each restart. There is one synced write
every 10 s while an approval counts. The file's format has changed, and no release had it.

**Tests** The scenario with either offset, `restart_continues_with_the_remaining_time_on_any_clock`,
`renewal_by_another_process_restarts_the_window`, and the restart in `repeated_approval_leaves_limit_window`.
