# A returning member stopped the majority that had rejoined without it

**Found by** a model reader, before any release [rejoined through the witnesses](../../rejoin-guard.md#rejoining-through-the-stores-witnesses).

**Symptom** Two members rejoined without the third, one with a disk that lacked an unconfirmed commit. When the third returned, all three stopped for
good, and each log said to move its directory away. If the third had only been paused, a debug build of it panicked in openraft.

**Cause** After a fork with equal memberships, both sides stopped. That was written when only the loss of a whole quorum could fork the store, and now one old disk can.
A leader's history is also only in the first frame of a call. A paused member read a call from before the fork, and openraft takes any log ID at a committed index for a match.

**Fix** The side whose history ends in the earlier term stops, since the others rejoin in a later one. The witnesses still refuse a side that lacks a confirmed commit.
An append that differs from an applied entry ends its call, and the next call has the current history.

**Later** The terms proved to be the wrong judge, and a paused member's checkpoint could still reach the witnesses. [The witnesses now decide](later-term-stops-confirmed-majority.md).

**Tests** `test_returning_member_stops_rejoined_majority.py`, and `append_that_differs_from_an_applied_entry_is_not_acknowledged` in `nestsig-raft`.
