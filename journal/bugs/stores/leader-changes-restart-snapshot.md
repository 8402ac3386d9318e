# Each change of the leader restarts a snapshot

**Found by** a model tester.

**Symptom** An emptied member of a large store never catches up.

**Cause** A transfer belongs to one leader.

**Open** No fix was tried. It could continue under the next leader, and a voluntary change could wait for it.

**Test** `test_leader_changes_restart_snapshot`, an expected failure
