# A restart loses queued audit lines

**Found by** a model, while fixing the related bug (area access).

**Scripts** `restart_loses_queued_audit_lines`, `blocked_audit_log_delays_answer`.

**Symptom** A coordinator is restarted while its audit log fails. A lookup that returned a signature during the failure has no
line. When the log first blocked, an answer was about 1 s late, whatever its timeout.

**Cause** Lookups and repeats were [served while the log fails](failing-audit-log-hides-recorded-session.md), with their lines
only in memory. A repeat thus also returned the signature that its first call had withheld. A line that was retried got the time of
the retry, and a withheld result kept a line with `ok` and no other.

**Fix** A result waits for its line in the log or in a spool beside `bookmark_file`, whose space is reserved in advance. The next
process queues the spool's lines first. The wait ends at the call's deadline. If both files fail, a result is returned only if its ID
is not known to lack a line, and a withheld one gets a second line. Rejected: keeping lines in the store, which is read-only on the
same full disk, and rebuilding them from it, since it does not know who read a record.

That exception [lost lines too](failed-spool-loses-audit-lines.md), and is gone.

**Cost** A file of 4 MiB and one thread per coordinator with an audit log. A crash between a write to the log and the clearing of
the spool duplicates lines.

**Tests** Both scenarios, the first with SIGTERM and SIGKILL. `client_access::signing_call_is_answered_only_after_its_audit_line`
checks the spool, and `signature_is_withheld_while_neither_the_log_nor_its_spool_accepts_its_line` the withholding.
