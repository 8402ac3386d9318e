# A corrupt block on the leader hid records on every member

**Found by** a model tester, records.

**Scripts**: `corrupt_leader_block_hides_records`.

**Symptom**: The sessions of one block answered `outcome_unknown` everywhere, snapshots never completed, and nothing was logged.

**Cause**: Only a failed write stopped a member. A failed read was retried on the same leader.

**Fix**: The record database remembers a failed read, and the member repeats it every second. Until it succeeds, the member logs
the error, transfers its leadership to a ready voter, campaigns late, and is not ready unless it leads. A failed local read goes
to the leader.

Rejected: stopping the member. Two damaged blocks on two members would then stop a store that has an intact copy of every record.

**Cost**: `store members` shows such a member as `catching_up`, because earlier releases cannot decode a new state. If no voter
can read a block, a read of it still fails the reads that were merged with it.

**Tests**: `members_with_unreadable_records_leave_the_leadership_to_an_intact_one`,
`snapshot_completes_although_the_leader_cannot_read_a_record`.
