# A full member blocked a healthy majority

**Found by** a model tester, records.

**Scripts**: `full_member_blocks_healthy_majority`.

**Symptom**: After all disks had filled and two had space again, nothing was signed until the third had space too.

**Cause**: The full member held an uncommitted entry. It became the others' floor, and its only holder could not run Raft to
deliver it.

**Fix**: A member that stayed in one process [needs no new floor](known-26-restart-with-one-member-down.md). That alone fails
once the two restart, so a member with failed storage now offers its log, and a member below its floor copies it before it starts
Raft (`log_copy.rs`; the crate's README has the argument).

Rejected: ignoring the full member's entries, since a restarted member may have acknowledged one and lost it. A first version
copied from any member that was still in its guard. That changed every restart of a whole store for no gain.

**Cost**: One new request, which earlier releases refuse. A full member sends no snapshot, so one of the others must be within
`log_retention_s` of it.

**Tests**: `majority_serves_while_only_a_full_member_holds_the_last_entry`,
`acknowledged_record_that_only_a_full_member_holds_is_kept`.
