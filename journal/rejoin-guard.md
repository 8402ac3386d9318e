# The rejoin guard

## Problem

Raft assumes that a member never forgets its vote or an entry that it acknowledged. A restored volume
or a replaced disk breaks that, and the member cannot tell. Commit on A and B while C is down, stop
both, revert B, and start B and C: they elect a leader without the record. Here, that signs a session
ID twice. openraft's `allow_log_reversion` only stops the leader from asserting; its documentation
says that it adds no safety.

## Options

| Option | Why not, or why |
|---|---|
| A clean-shutdown marker, or a counter on disk | It is reverted with the disk. |
| Do not vote until the log matches any leader's commit index | The leader may be a deposed one, which the member's forgotten vote would have refused. A restart of all members never ends. |
| Ask a majority of the others for their term | Unsafe with five members. B votes for C, forgets, and hears the old term from A, D and E. Then D votes for C, which wins with B, C and D, while A commits with A, B and E. |
| Rejoin under a new ID through a membership change | Safe, but needs a running quorum, so a restart of all members needs an operator. |
| A floor, from a barrier entry or from all members | Chosen. It needs no clock and no change to openraft. |

## Mechanism

A starting member M processes no Raft message until it has a *floor*: a vote and a log ID. It saves
the vote if that is greater than its own. Until its log reaches the log ID, it does not campaign,
does not accept a leadership transfer, and refuses candidates whose log ends below it. M therefore
restricts elections as a member would whose log ended at the floor.

- **Barrier.** M asks the leader to commit an empty entry. The floor is that entry and its leader's vote.
- **Poll.** M asks every voter and learner of the latest membership that any answer shows for its
  vote and last log ID, in two consecutive complete rounds. The floor is the maximum of each.

## Safety argument

Call a member *stale* from the moment that it loses data until its log reaches a floor. Assume that
stale members are never a majority, that one process runs per ID, and that memory is not rolled back.
Raft's proof uses M's memory in two ways, and the floor must replace both.

**1. Entries that M acknowledged.** Let entry e be committed, now or later, with M's earlier
acknowledgement. M must not vote for a candidate that lacks e.

- Barrier b was proposed after M started, and committed by a quorum without M. e existed before b
  was proposed, and both are committed, so e precedes b. A log that ends at or above b contains e.
- In the poll, if the leader process that counts M's acknowledgement answers the first round, then it
  has e. Otherwise that process had ended by then, so e was committed before the second round began.
  A majority held e, one of those is not stale, and it answers the second round. One round is not
  enough: it can reach a follower before e does, and the leader after it has committed e and lost its disk.

**2. Votes that M granted.** M must not help a leader L while a candidate C with a greater vote can
still win with M's forgotten vote.

- C's request was made before M restarted, so C's log lacks b. C's quorum and b's quorum share a
  member other than M. If that member voted first, it would have refused b. If it stored b first, it
  refuses C. If it has restarted too, its own floor stands in for its memory.
- The poll reaches C itself. If C's process is still running, M adopts a vote at least as great. If
  C has restarted, the votes that it had collected are gone.

That is why learners are polled, and why removal first demotes a voter to a learner: any member that
can still win an election is in the latest membership. A member whose own leadership is missing from
its disk moves to the next term, so it never issues a log ID twice.

Two cases outside the assumption are detected instead of accepted: a majority of empty logs, and the
disk of an only voter from before the other configured members were added.

## Cost

Three members with one down cannot readmit a second one. This cannot be avoided: the two running
members see exactly what B and C see in the scenario above.

## Evidence

`cargo test -p nestsig-raft randomized` runs real members on an in-process network with crashes,
one-way partitions, delays, snapshots, and old and empty disks, under eight competing clients.

| Run | Result |
|---|---|
| `NESTSIG_RAFT_SEEDS=0..200` (first version), `200..500` (final version) | no lost or changed record |
| Guard disabled (`-- --ignored`), seeds 0..20 | 14 seeds lose or change an acknowledged record |

The seed does not fix thread scheduling, and the test makes no membership changes. The argument above
has not been model-checked.

## Mistakes in the first version

Both were found by rereading; the first 200 seeds showed neither.

- The floor was fixed. It can be an uncommitted entry whose only holder then loses its disk, and no
  candidate would ever qualify. A member below its floor now polls again and keeps the lowest floor.
- A disk counted as empty only until it had saved the store's ID, which happens before it holds any
  record. The check for an empty majority now uses the log.
