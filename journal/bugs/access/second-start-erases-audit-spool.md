# A second start erases the running coordinator's audit spool

**Found by** a model tester (area access).

**Scripts** `second_start_erases_audit_spool`.

**Symptom** A coordinator with a failing audit log was started again while it ran. After a later crash, the log lacked about half
of the lines of returned signatures.

**Cause** The second process opened the spool before it failed at the store's lock, and wrote zeros after the lines that it had
read. Reading stopped at the first zero.

**Fix** A process locks the spool before it reads it, and does not start if another has the lock. Reading skips zeros and torn
lines.

**Cost** Two coordinators with audit logs cannot share a `bookmark_file`.

**Tests** The scenario, and `audit_spool::lines_last_until_they_are_removed_and_a_torn_one_is_dropped`.
