# A full member answers no lookup after the leader's crash

**Found by** a model tester (records).

**Scripts** `undecided_position_blocks_full_member`.

**Symptom** One of three disks is full, and the leader crashes before the third member learns that its last position is committed. Every lookup
answers `outcome_unknown` while there is no leader. It followed 3 of 10 crashes at random times, and 0 of 5 before d8557d1.

**Cause** A read-only coordinator collects the dead leader's last bookmark. Its position is logged but not applied, so the check is undecided, and
that error closes the gate for every operation.

**Fix** Open, and not attempted. A bookmark proves that its position was committed, so a position in the quorum's latest log could pass the check.

**Tests** The scenario is expected to fail.
