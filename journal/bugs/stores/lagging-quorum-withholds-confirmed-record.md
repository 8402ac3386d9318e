# Full members withhold confirmed records

**Found by** a model tester (records).

**Scripts** `lagging_quorum_withholds_confirmed_record`.

**Symptom** The followers' disks fill after they have logged the leader's last position, and before they apply it. Lookups of confirmed sessions, also
of earlier ones, then answer `outcome_unknown`. It persists if the leader is the farthest member. A regression of d8557d1, which is kept because the
bug that it fixed could sign an ID twice.

**Cause** `find_uncovered_key_in_quorum` takes the first quorum in which the read keys are decided, and does not ask the same of the positions' keys.
Only each issuer's latest bookmark is known, so its earlier positions do not count.

**Fix** The view also describes the positions' keys. A position that the most advanced disk has not applied, and that the quorum's latest log inserts, follows
every record that this disk has, so it covers them. A repeated insertion of an applied position does not count. A member reads the positions after the
records, so that an entry that it applies in between cannot reverse their order. The cause is that of [the undecided position](undecided-position-blocks-full-member.md).

Rejected: waiting for a disk that has applied the position. Only the leader may have one, and it may be down.

**Cost** A lookup on a full member reads one more key per known issuer on each disk. No time was measured.

**Tests** The scenario, and `only_a_position_that_is_logged_and_not_applied_covers_every_applied_record` in the replication simulation.
