# Approvers with links to one state file exceeded the limit

**Found by** a model tester, area clients.

**Scripts** `linked_state_file_exceeds_limit`.

**Symptom** Two approvers signed 404,000 sat with a limit of 400,000, in 2 of 4 runs.

**Cause** Each locked a file beside its own symbolic link, but wrote through the link, so they overwrote each other's approvals.

**Fix** Each decision resolves the path once, and locks, reads and writes there. Hard links have the same effect without a race,
because the first replacement separates them, so a file with several is refused.

**Cost** None measured.

**Tests** The scenario, and `state_is_never_created_replaced_or_shared_implicitly`, which needs no race. [`nestsig-approver`](../../approver.md) has since
replaced the example. It locks the file itself for as long as it runs.
