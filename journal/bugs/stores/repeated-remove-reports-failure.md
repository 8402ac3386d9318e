# A repeated removal reported a failure

**Found by** a model tester, records.

**Scripts**: `repeated_remove_reports_failure`.

**Symptom**: Repeating an interrupted `store remove` or `replace` exited with 1, although the change was complete.

**Cause**: The command could not tell a removed member from a mistyped ID.

**Fix**: It asks the members for the IDs in their history, and commits an empty entry before it reports such a removal as
complete.

Rejected: success for every unknown ID, which would hide a typing error.

**Cost**: One new request, which earlier releases refuse.

**Tests**: `repeat_of_a_completed_membership_change_succeeds`.
