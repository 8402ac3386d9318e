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

[Why the replicated store is safe](../crates/nestsig-raft/README.md#why-it-is-safe) has the mechanism and the argument.

## Cost

Three members with one down cannot readmit a second one by themselves: the two running
members see exactly what B and C see in the scenario above.

## Rejoining through the store's witnesses

A tester lost a site and restarted the rest, and the store waited for an operator. The [witnesses](store-witnesses.md) see the difference that B and C cannot.
Clients are safe with any rule here, because the witnesses confirm one history only. The question is which rule avoids both the wait and a fork, which stops members.

| Option | Why not, or why |
|---|---|
| Five members | They survive one down and a restart. But three sites hold 2, 2 and 1, and after a lost site a restart of the rest needs all five again. |
| Drop the guard, and rely on the witnesses | Every old disk beside a lagging peer would fork the store. |
| Go on if *any* reachable log has the witnesses' head | It admits an empty or old disk. A member that crashed under load has nearly always committed an entry that nobody confirmed, so its return would stop members. |
| Go on if the member's *own* log has that head | Chosen. An old disk passes only if nothing was confirmed since its copy. |

The rule applies only after 2 s, when a majority answers and none of it has a leader, so the other floors keep their stronger promise wherever they exist.
Its price: a follower that lagged when all three lost power still waits for the third. After the loss of a site, every commit is on both survivors.

The model has 306,259 states with one election and one restart, and 180,771,173 with two of each. No committed entry is lost unless a disk is old, and then none that the witnesses held when it rejoined. Without the check of the head, it
loses a witnessed entry. It also finds that an old disk can lose an entry that is committed but not witnessed, so the manual says so.
The simulated coordinators lose a member, and restart one and then both others under load. All 16 seeds failed before the change, and 200 pass after it.

## Evidence

The first randomized test ran real members in real time, with clean shutdowns and no membership changes.

| Run | Result |
|---|---|
| `NESTSIG_RAFT_SEEDS=0..200` (first version), `200..500` (final version) | no lost or changed record |
| Guard disabled (`-- --ignored`), seeds 0..20 | 14 seeds lose or change an acknowledged record |

Its seed did not fix thread scheduling. A [deterministic simulation](replication-simulation.md) replaced it, and
found two faults that those 500 seeds had missed.

## Mistakes in the first version

Both were found by rereading; the first 200 seeds showed neither.

- The floor was fixed. It can be an uncommitted entry whose only holder then loses its disk, and no
  candidate would ever qualify. A member below its floor now polls again and keeps the lowest floor.
- A disk counted as empty only until it had saved the store's ID, which happens before it holds any
  record. The check for an empty majority now uses the log.

## A former only voter

A store grew from one member to three. Member 0 then returned with its disk and its configuration from before,
passed the guard alone, and signed acknowledged IDs again. The intact members took their floor from it and
returned its signatures. Bookmarks now stop the signing, but the members must also reject such a fork.

| Option | Why not, or why |
|---|---|
| Compare log IDs as they were | The fork continues with the next term, exactly as the store did, so different entries have equal IDs. |
| A hash chain over the entries | A member needs the hash at the other's index, which is purged, and the first release does not compute it. |
| A log entry that starts a branch | The first release cannot decode it, so it would end rolling upgrades. |
| A random term after a stop, and the first index of each term | Chosen. Old members accept any term, and ignore the bytes after a request. Terms become large numbers. |

The first version checked appended entries against the local history instead of sending the history with
appends. The simulation showed a fork that adopted the leader's vote from an empty heartbeat and then elected
itself again. Sending the history with every call but a follower's forwarded operation removed that check.

The stopped member keeps answering polls, as an empty disk. If it exited, the other two could never leave the
guard after a power loss.
