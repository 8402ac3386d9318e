# Row-level security hid records

**Found by** a model tester (reports).

**Scripts** `row_security_hides_records`.

**Symptom** A recorded session answered `not_found` after the table got row-level security.

**Cause** PostgreSQL filters such rows without an error.

**Fix** Every session sets `row_security = off`, which turns the filter into an error, also for exports and restores.

**Cost** A role needs to own such a table, or `BYPASSRLS`, even if a policy allows it every row.

**Tests** `row_security_fails_a_read_instead_of_hiding_the_record`, and each script's scenario.
