# The approver's log shows 0 for a payment that counted

**Found by** a model tester.

**Symptom** After a failed write of the log or a crash, the payment's only line has `counted` 0. The limits stay exact.

**Cause** The state commits before the line is written, and the repeat finds nothing to add.

**Open** No fix was tried. The state could keep the amount until its line is written.

**Test** `test_failed_audit_write_hides_counted_amount`, an expected failure
