# A quorum with current disks did not rejoin

**Found by** a model tester.

**Symptom** With two of five members silent, a follower's restart stopped signing for 70 to 101 s. With one of three gone and its replacement only listed, a survivor never rejoined.

**Cause** A leader without a quorum still sends heartbeats, so its follower reported a leader at every poll, which ruled out the witnesses' floor. That floor also needed a majority of the configured members.

**Fix** A leader's own answer overrides its followers'. A quorum of the voters suffices, since the member's log has what the witnesses hold, and a change of the voters now appends a link.

**Rejected** A flag in the heartbeats changes openraft's messages. A random poll interval only shortens the wait.

**Cost** None.

**Tests** `member_that_is_only_listed_does_not_block_a_rejoin`, `test_follower_of_quorumless_leader_blocks_rejoin.py` and `test_listed_future_member_blocks_rejoin.py`.
