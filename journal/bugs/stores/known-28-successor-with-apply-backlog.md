# Leadership went to a member with an apply backlog

**Found by** a model tester, records.

**Scripts**: `known_28_successor_with_apply_backlog`.

**Symptom**: After SIGTERM on the leader, sessions waited for a second transfer.

**Cause**: The successor was chosen by its log alone.

**Fix**: The leader asks each voter for its state, and prefers a ready one that has both synced and applied the most.

**Cost**: A transfer takes one more round trip, or a quarter of the election timeout if a voter is silent. The leader serves
meanwhile.

**Tests**: `member_with_an_apply_backlog_is_not_the_successor`.
