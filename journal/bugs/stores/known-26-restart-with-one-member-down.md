# One failed sync stopped a store with a member down

**Found by** a model tester, records.

**Scripts**: `known_26_restart_with_one_member_down`.

**Symptom**: With one of three members down, a transient disk error on a second stopped the store until the third returned.

**Cause**: A member that reopened its storage asked the others for a floor, as if it had restarted.

**Fix**: The process remembers the vote and the last entry that its disk held when Raft stopped. If the reopened disk has both, it
has forgotten nothing, and resumes. Any other disk goes through the guard.

**Cost**: None. A restart of the second member still needs all three: a new process cannot tell a current disk from an old one.

**Tests**: `reopened_member_needs_no_third_one_unless_its_disk_has_lost_data`.
