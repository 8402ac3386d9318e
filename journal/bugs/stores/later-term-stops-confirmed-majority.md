# A returning member stopped the majority that had the confirmed records

**Found by** a model tester.

**Symptom** Two members rejoined without the third, one with an old disk, and confirmed sessions. The third returned with a later term or membership, and the two stopped. Their logs advised moving their directories away.
A third member that was only paused could instead make the witnesses refuse the store.

**Cause** The terms and memberships chose the side to stop, and the witnesses see neither. A rejoin left no trace in the chain, so the missing member's checkpoint still extended theirs.

**Fix** Each call names the latest confirmed link of the caller's chain. After a conflict, a member stops only if it lacks that link, and otherwise refuses the call. A member that rejoins without
another commits a unique link before it is ready, and a change of the voters appends one too.

**Rejected** Sending "I have the witnesses' head": replies age, and a lagging member of the right side lacks it too. Using the furthest witness's link: a single witness can hold the losing side's.
Letting the terms break a tie: the stopped side's last commit may be confirmed a moment later.

**Limit** If the missing member's checkpoint reaches a quorum of witnesses before the rejoined members' link, its side wins. They stop before they have answered anything new, and `store recover` on that member loses nothing.
A member of `ceed05a4` still stops itself by the terms.

**Cost** One commit per such rejoin or change, and 42 bytes per call, which `ceed05a4` ignores.

**Tests** `simulation/witness_scenarios.rs` in `nestsig-raft`, `test_returning_member_with_later_term_stops_majority.py` and `test_resumed_member_makes_witnesses_refuse_idle_store`.
