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

## Not built

Local first reads for counterparty sessions, the insertion of `r/NONCE` beside the claim in place of the read that follows it, and releases to the holders only.
