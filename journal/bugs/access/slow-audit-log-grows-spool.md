# A slow audit log grows the spool without a bound

**Found by** a model tester (area access).

**Scripts** `slow_audit_log_grows_spool`.

**Symptom** With syncs of 700 ms at 1,000 sessions/s, the spool had 9 MB after 24 s, and a crash duplicated nearly all of it in
the log.

**Cause** The spool was cleared only when the log had all of its lines, which never happened under steady load.

**Fix** Each write to the spool is a segment, which is overwritten with zeros once the log has its lines. New segments reuse that
space. Rejected: moving the remaining lines to the start, which a crash could tear, and a new file, which a full disk refuses.

**Cost** While the spool is in use, each write to the log is followed by up to 4 MiB of zeros in the spool.

**Tests** The scenario, and `audit_spool::space_of_removed_lines_is_reused_while_later_ones_stay`.
