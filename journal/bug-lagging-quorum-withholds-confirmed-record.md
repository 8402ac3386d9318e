# Full members withhold confirmed records

**Found by** a model tester (records).

**Scripts** `lagging_quorum_withholds_confirmed_record`.

**Symptom** The followers' disks fill after they have logged the leader's last position, and before they apply it. Lookups of confirmed sessions, also
of earlier ones, then answer `outcome_unknown`. It persists if the leader is the farthest member. A regression of d8557d1, which is kept because the
bug that it fixed could sign an ID twice.

**Cause** `find_uncovered_key_in_quorum` takes the first quorum in which the read keys are decided, and does not ask the same of the positions' keys.
Only each issuer's latest bookmark is known, so its earlier positions do not count.

**Fix** Open, and not attempted. The view could include the positions' keys. Failing that, a position in the quorum's latest log could cover
everything that the view has applied. Fix it together with [the undecided position](bug-undecided-position-blocks-full-member.md).

**Tests** The scenario is expected to fail.
