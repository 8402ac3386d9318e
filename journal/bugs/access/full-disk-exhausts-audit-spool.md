# Polling exhausts the audit spool on a full disk

**Found by** a model tester (access).

**Scripts** `full_disk_exhausts_audit_spool`.

**Symptom** The store, `bookmark_file` and the audit log share a full volume. After about 18,000 lookups of one session, every client's results are withheld,
also after a restart.

**Cause** Each lookup took a line of the spool, and [a result without a durable line is withheld](failed-spool-loses-audit-lines.md).

**Fix** While the log fails and the waiting lines exceed half of the spool's capacity, a call whose entry equals that of a result already returned in this
failure is answered at once. Its line waits in memory with those of rejections, so it takes neither the spool's space nor the queue's share for results.
The set of entries is not rebuilt from the spool at a start, since a line there may belong to a result that was withheld.

The first attempt skipped such lines from the start of the failure. `second_start_erases_audit_spool` showed that it lost lines for which the spool had space.

**What remains** [Distinct calls](distinct-lookups-fill-audit-spool.md) still fill the spool, also those of one client. Finite space cannot hold a line for every result, so one of the two promises has to end there,
and the manual says which. A quota per client was rejected: it would lower the limit of a deployment with one client.

**Cost** Beyond that half, a crash loses the number and times of a client's identical calls, but not that it got the result.

**Tests** The scenario.
