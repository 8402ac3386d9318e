# A removal left a store without a working majority

**Found by** a model tester, records and operator.

**Scripts**: `remove_counts_member_without_records`, `concurrent_removals_stop_store`.

**Symptom**: `store remove` stopped signing until another member's snapshot had ended. With one of four members down, two
concurrent removals stopped it for good.

**Cause**: The command counted a member that was catching up as running, and only the command checked.

**Fix**: It waits up to 30 s for a ready majority of the remaining voters, and otherwise refuses. The leader also checks its
contact with them, against the membership that it changes.

**Cost**: A refusal can take 30 s.

**Tests**: `removal_does_not_count_the_receiver_of_a_snapshot`, `concurrent_removals_leave_a_running_majority`.
