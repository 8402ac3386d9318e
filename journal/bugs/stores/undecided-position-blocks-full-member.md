# A full member answers no lookup after the leader's crash

**Found by** a model tester (records).

**Scripts** `undecided_position_blocks_full_member`.

**Symptom** One of three disks is full, and the leader crashes before the third member learns that its last position is committed. Every lookup
answers `outcome_unknown` while there is no leader. It followed 3 of 10 crashes at random times, and 0 of 5 before d8557d1.

**Cause** A read-only coordinator collects the dead leader's last bookmark. Its position is logged but not applied, so the check is undecided, and
that error closes the gate for every operation.

**Fix** A bookmark proves that its position was committed, which the disks alone cannot show. The check now calls `RecordStore::has_position`, and a member that
cannot write counts a position that the quorum's latest log inserts. That log has every entry that precedes the position, and a key with an unapplied write
stays undecided. A pending expiry no longer marks the store's own keys as written, or it would have passed an absent position.

Rejected: ignoring an undecided check, after which a store that lacks the position would also answer.

**Cost** None.

**Tests** The scenario, and `only_a_position_that_is_logged_and_not_applied_covers_every_applied_record` in the replication simulation.
