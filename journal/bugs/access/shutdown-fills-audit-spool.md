# A shutdown filled the audit spool with rejections

**Found by** a model tester, as a lead.

**Scripts** shutdown_fills_audit_spool

**Symptom** After SIGTERM on a full disk, the next process had no space in its spool for a result's line, so it could not serve lookups.

**Cause** The shutdown passed all queued lines to the spool. Up to 131,072 of them are errors, and the spool reserves space for about 12,000.

**Fix** It passes the first lines that fit into half of the spool's capacity, which is the reserve and the free space of its disk. An earlier
process's lines count too, so restarts do not add up. The line of a returned result is already durable.

**Cost** On a full disk, a shutdown drops the lines of errors beyond the first 2 MiB of the queue. They were dropped beyond 4 MiB.

**Tests** The scenario.
