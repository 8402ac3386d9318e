# The coordinator as tasks, and what it records

## Problem

At `972cbe9`, each session called into a `Context` with 19 open fields, and 11 files formed an import cycle. Blame had 26
conditions, which inferred from timing whether a child was stopped or busy. Healthy nodes were still recorded in 6 of 2,000
simulator seeds, and in 15 of 1,000 with replicas under overload. One of three coordinators that lost a link recorded
204 failures against that child.

## Layout

A session, a reservation or an erasure is a *task*, which takes events and emits commands. The coordinator executes
the commands in batches, so a task knows nothing of batches, windows or the store's requests. Tasks live in a slab, and
calls that arrive together with one timeout share a timer.

The estimates of capacity, the intake limit and the rules that excused a child were deleted.

## Blame

The coordinator records only verdicts of the fan-out, and adds no judgment of time or load.
[Architecture](../docs/architecture.md#deadlines-and-blame) has the rules. These were decided by argument:

| Question | Chosen | Rejected |
|---|---|---|
| How coordinators agree on silence | Each sends its status periodically, and a verdict reads the latest ones | A question per verdict: it adds a round trip at the deadline, and a claim needs the answer too. |
| No peer reports | The child is `late` | Recording: an isolated coordinator cannot tell its own fault from the child's. |
| Naming a replica to a peer | The child's name and the position in `addresses` | The address: coordinators may reach a replica by different ones. |
| A repeat that waits behind an unrecorded session | It takes the session over, and inherits its culprits | The first call's answer: the repeat may still have time to be signed. |

Three outcomes that earlier tests demanded are impossible without recording healthy nodes. Each is now named as `late`,
with its exact path: a node that is alive and always late, a silent leaf within a session of 100 ms, and a signer
of the previous release that withholds a signature.

## Checking

The simulator's seeds now include overload with replicas, overlapping faults, cut links and nodes of the previous release.

| Seeds | Failures | Causes |
|---|---|---|
| 800 | 2 | A checker misread a blank report. The forging node's odds of a retryable report were too high for a verdict. |
| 1,000 | 3 | Those odds again. A bug in the order of one step of the coordinator. A checker demanded `timeout` where a replicated ancestor may truthfully report `late`. |
| About 8,700 | 13 | Releasing held rounds left work for the next step (5), or came after their deadline (5). An idle coordinator kept a small nonce quota for a second (2). An old finding extended a late path (1). |

The simulator now charges a signer's job before its result, since a free first batch showed a rate that no signer has.
