# The signing request binds its reserved nonce

## Problem

At `21bc6881` a signing request consumed a signer's part whatever its result. The coordinator therefore checked every holder, stored a decision and a claim,
and sent one attempt with its own timeout. An update took 12 sequential store operations and 4 trips through the tree. A repeat after a coordinator's crash
waited 8 to 19 s for a takeover. Checks had no window, so an overload signed almost nothing, and their bookings filled healthy signers' rate limits.

## Options

A model's prototypes on `21bc6881`: `large.toml`, replicated, delayed replies, 5,000 channels, 4,000 sessions/s, 32 threads without IFMA, three runs of 3 s.

| Variant | p99, ms | CPU per session, ms |
|---|---|---|
| Ordinary sessions | 33, 32, 32 | 4.16, 4.09, 3.90 |
| `21bc6881` | 633, 527, 456 | 7.25, 6.98, 6.80 |
| Binding alone | 535, 406, 416 | 6.71, 6.67, 6.54 |
| Batches on one replica alone | 280, 290, 294 | 6.03, 6.19, 6.14 |
| Local first reads alone | 590, 467, 530 | 7.06, 6.96, 6.77 |
| All three, and one commit less | 183, 140, 141 | 5.44, 5.29, 5.20 |

Binding is thus mainly a simplification. It removed 3,445 lines of source and added 2,388. These were rejected:

| Option | Reason |
|---|---|
| No claim, or the claim in the outcome's commit | A model of two signers and three runs (1,801,610 states) stored a signature after `released`, and under two IDs. |
| Spare reservations, so that a reservation needs no trip | About 5% of the CPU and no latency. Spares leak at each crash. |
| The old path for children without binding | It keeps all the deleted code. Their parent sends one request and keeps the reply instead. |
| A digest without the nonce path | It was built first, and is safe, since a holder never computes twice. A model's review found that a parent could repeat a request with another path, so that a group verified its children's kept replies against that and quarantined them all. The digest has the compact form, since a group may send either encoding. |

## What differs from the prototypes

- **A claim of a failed session is void.** Another run can record a failure between a claim and its outcome. The competition then continues under `c/1/NONCE`.
- **A signer's task outlives its request,** and returns the nonce or the withheld signature to the entry. The prototype lost the binding after a refusal.
- **Rate limits serve bindings in the order of their first request.** The first guess, the order of deadlines, signed 14 of 36 sessions behind several limits,
  since each repeat moved its session to the end at some signers only. Pooled requests keep half of the rate; the prototype left them 7 of 46.
- **A second, different request loses the nonce.** It first answered `conflict`, and the reservation stayed `live`. The manual of `21bc6881` says to keep a live nonce after
  `failed`, so such a program would have announced the bound nonce at every reconnection. The second request now waits until its deadline for the first one's claim, and then records a loss.
- **Only signers keep replies.** A group that kept its sum also survived the restart of a leaf that had signed. A model that tested it froze such a leaf after a
  failed session, and still got the signature under a new ID, without a time limit.
- **A kept reply is approved and logged again** after a refused repeat or a change of the approver. A model's review found it sent after its approver's revocation,
  and behind a `refused` line, which reads as withheld.
- **The claim is repeated until the store answers.** A seed lost a device's only signature to one failed sync.

## Results

`large.toml`, replicated, delayed replies, 120,000 channels, 4,000 sessions/s, 32 AMD EPYC threads without IFMA and without steal time. The commits ran alternately, three times, each
with a new cluster and with `nestsig bench` of `92ab840c`. A cluster served 30 s of ordinary sessions, 60 s of `--channel-updates`, and 15 s with `--sequential-calls`.
Every session was signed in time and verified. `92ab840c` also has fetches, reconciliation, stripes, compact paths and write intents, so **these are their combined effects.** Times are in ms.

| Load | Figure | `21bc6881` | `92ab840c` |
|---|---|---|---|
| Ordinary | p99 | 30, 29, 29 | 26, 27, 26 |
| | CPU per session | 3.77, 3.65, 3.58 | 3.38, 3.48, 3.34 |
| Updates, a received commitment in one round trip | p99 of sessions | 648, 590, 600 | 181, 165, 95 |
| | p99 of the slowest kind of call | 681, 622, 639 | 192, 173, 100 |
| | p99 of a whole update | 1,003, 918, 926 | 334, 302, 177 |
| | CPU per session | 6.36, 6.42, 6.44 | 6.10, 6.11, 5.60 |
| | **p99 ÷ ordinary, target 2** | 22, 20, 21 | **7.0, 6.1, 3.6** |
| | **CPU ÷ ordinary, target 1.25** | 1.69, 1.76, 1.80 | **1.80, 1.76, 1.68** |
| | Largest `nestsig_child_stripes` afterwards | | 2, 2, 1 |
| Updates, sequential calls | p99 of sessions | 676, 594, 627 | 109, 92, 104 |
| | p99 of a whole update | 1,402, 1,266, 1,324 | 311, 271, 299 |
| | CPU per session | 6.57, 6.63, 6.63 | 5.76, 5.48, 5.65 |

**Both targets are missed.** In the best run, an update's session costs 1.18 ms at coordinators, 1.53 at groups and 2.61 at signers, against 0.43, 1.01 and 1.70 for an ordinary one.
The service then keeps 22 to 24 of the 32 threads busy, beside the load generator, so much of the latency is probably a wait for a core. No profile was taken.

The two slow runs ended with a [divided load](replica-choice.md#stripes), and the fast one did not. `2128b08d` then ran 30 s of updates on another machine, where ordinary sessions
took 10 to 19% more CPU. Every session was signed in time, but the division was present in each of ten samples per run:

| Steal time | p99 of sessions | p99 of ordinary sessions | CPU per session | Children with several stripes, over all parents |
|---|---|---|---|---|
| 8% | 821 | 43 | 5.79 | 8 to 18 |
| 5% | 972 | 41 | 5.88 | 4 to 12 |
| 1% | 317 | 29 | 6.09 | 2 to 3 |

These runs do not show whether the division causes the latency or follows it, and do not separate the machine from the commit. That needs a build that never divides.

**A coordinator's loss meets its target of 2 s.** Each cluster of `92ab840c` finally served 29 s of updates, in which four faults lasted 3 s each. All 347,784 sessions were signed in time, so none met a lost nonce.

| Slowest session | Follower | Leader |
|---|---|---|
| Killed | 203, 220, 208 | 251, 251, 181 |
| Paused | 405, 366, 336 | 584, 523, 612 |

Not measured: the held rate, overload, and updates on the embedded and the PostgreSQL store.

## What users lose

A device, or a group of `21bc6881`, gets no check, so its refusal loses the nonce. Only its parent has its reply. At the top level that is one coordinator:
in 2 of 300 seeds without a process fault, an overloaded call ended without a result, and a repeat on another coordinator recorded the loss.
With new coordinators over a tree of `21bc6881`, a leaf's pause of 3 s closed its link and lost the nonce in 2 of 14 sessions; that release lost 0 of 5.
A claim before the trip would prevent that, but costs every session of that tree a commit before its trip, and needs takeovers again.

## Checkers

- A planted bug that dropped heartbeats no longer yields a wrong culprit. Fetches and diagnostic links end the silence, also in five scripted variants. It was replaced by a wrong reason.
- Removed excuses: the wait for a takeover, the untagged holder of a consumed nonce, and any loss at a group with capabilities.
- New excuses: a nonce that different requests or a dishonest parent have named; a top-level device's reply at a stopped or another coordinator; a device with a fault of its own or of its witness;
  `overloaded`, or `late` at the top-level child, for reserved sessions that wait for a slot behind rate limits; `late` at a group without capabilities.

## Later

Local first reads and the other reductions are in [channel-update-path](channel-update-path.md).
