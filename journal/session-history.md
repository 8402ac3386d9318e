# Listing and explaining sessions

A custodian could fetch a session only by its ID, and could not tell why one was slow. The budget for both features was 3% of the signing path.

## Finding sessions

| Option | Verdict |
|---|---|
| Search the coordinators' audit logs | Rejected. They are optional, local to a replica, and ignore erasure and ownership. |
| An index entry per session, keyed by tree, channel and time | Rejected. It doubles the store's insertions, at random positions, and retention deletes only by UUIDv7. |
| Scan the sessions by their UUIDv7 | Rejected. Clients choose the IDs, and a channel's day would read every session of that day. |
| One batch record per insertion, in the same commit | Chosen. It needs no change in any store, and backups, replication and retention treat it as a record. |

A batch lists the IDs, trees and channels of its sessions. Every 15 s, a coordinator adds an index from tree and channel to its batches, split by hash when it is large.
So a channel's listing reads one record per coordinator and window, and then only the batches that match. The index is an optimization: after a crash the reader scans that window's batches.

Three traps:

- An insertion that loses to another coordinator still stores its batch. So a session's record has a tag of the batch that came with it, and the reader skips the other.
- A process that is restored from a snapshot continues its original's segment, and its index would omit the original's batches. An index is therefore dropped after a gap of over one window.
- A timer that completes the last window would write to an idle store. The next session writes the index instead.

## Finding the slow node

Timings in replies would name a leaf at no cost, but would show a parent whether its child is a group. The coordinator instead notes which child answered last, and
reuses the sealed reports of blame for an attempt that is far later than that child's latency. One trace per child is in progress at a time, and the sessions behind it share its result.

A hedged session's winning attempt is fast, and says nothing about the delay. Its record therefore names the child that its first attempt was still waiting for.

## Cost

Builds with and without the history ran at the same time on 12 cores, each with `large.toml` at 1,500 sessions/s for 20 s. The signers' code is the same, so their change is the noise.

| Change in CPU per session | All roles | Coordinators | Signers |
|---|---|---|---|
| No fault | +2.1% | +2.4% | +2.1% |
| Delayed replies | −0.9% | +1.6% | −1.1% |
| Replicated, delayed replies | −0.6% | +1.6% | −0.8% |

So the coordinators take up to 3% more, and the cluster under 1%. p99 changed by −3% to 0%.

A later build had a switch for the history's records, the details and the traces. Three alternating pairs of 12 s, replicated, with delayed replies, on 32 quiet threads without IFMA:

| Sessions/s | CPU, ms: without; with | Medians | p99, ms: without; with |
|---|---|---|---|
| 4,000 | 3.60, 3.55, 3.61; 3.64, 3.73, 3.57 | +1.1% | 29, 28, 29; 29, 29, 28 |
| 9,000 | 2.37, 2.32, 2.36; 2.46, 2.42, 2.36 | +2.3% | 53, 53, 52; 63, 57, 69 |

The CPU time is within the budget. Near capacity, p99 is a fifth higher. The suspect is the index, which all coordinators write at the same moment; that was not isolated, and the held rate was not compared.

With UUIDv7 IDs, a session's records grow from 245 to 291 bytes, and an erased channel update's from 463 to 605.
