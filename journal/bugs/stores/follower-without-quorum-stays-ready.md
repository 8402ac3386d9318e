# A follower that could not commit stayed ready

**Found by** a model tester.

**Symptom** The follower of a leader without a quorum, or one whose own connections to the leader were dropped, stayed ready while all its sessions timed out.

**Cause** Readiness needed only a recent heartbeat, and the failure of the coordinator's periodic read changed nothing.

**Fix** A coordinator is not ready from 1.5 s after the start of a periodic read until the store returns any snapshot. That holds for every kind of store and cause.

**Rejected** A limit of 0.5 s, or the first failure, would make every coordinator refuse calls during an ordinary election.

**Cost** A store that returns nothing for 1.5 to 2.5 s now gives `overloaded` instead of a longer wait.

**Tests** `coordinator_is_not_ready_while_its_store_fails_the_checks`, `test_follower_of_quorumless_leader_stays_ready.py` and `test_follower_without_connection_to_leader_stays_ready.py`.
