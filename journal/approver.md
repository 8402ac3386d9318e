# An approver that compliance can rely on

A model that tried the product as a custodian's engineer had the `rules` policy sign a whole channel to an unknown script. The example approver had no
allowlist, counted change as spent, and counted a channel's whole capacity for each update. It rewrote one JSON file per decision.

## Where the rules run

| Option | Verdict |
|---|---|
| A policy kind inside the signer, as that evaluation proposed | Rejected. It puts a PSBT parser, miniscript and SQLite beside the key, and replicas would need to share state. |
| A separate process behind the existing `Approver` call | Chosen. The signer and its dependency list are unchanged. |

The evaluation also asked for `session_id`, `client` and `purpose` in the request. Every ancestor can forge those, and the first two would change the
request's hash for existing approvers. The purpose follows from the rebuilt transaction, and the message joins the logs.

## Registration

A separate `RegisterChannel` call needs a path from the node to each approver, past the tree, and a step that `ChannelSigner` must make crash safe.
Instead each description carries the parameters, about 330 bytes, and the first one registers them. So an approver can also be added later.

That has a trap. The approver sees no chain, so a funded channel that it does not know could be registered with a balance of 0. Hence `new_channels`,
and the owner's list for the others. Hence also `init`: a missing state never starts empty. The first draft had one threshold, `first_new_channel`, which is
wrong for several nodes with key ranges of their own.

The funding key depends on the top node's children, which the request lacks. Taking the output key from the description would be sound for commitments,
since a lie only yields a useless signature. But the wallet would then fund whichever script the node had registered. So the approver reads the enrollments.

## Counting decreases

[A later design](approver-accounting.md) replaced the chosen option, and keeps the rules for a splice's outputs.

A payment appears in both sides' commitments, and during a splice on several funding outputs.

| Option | Problem |
|---|---|
| Count each side | Counts twice |
| Count the larger of the two sides' sums | Honest batching makes the sums drift apart, and an attacker spends the difference at once. |
| Net out income | Old commitments stay valid, and the approver sees no revocation. |
| Count the decreases of the smaller of the two latest outputs | Chosen. What is free is only what a signed commitment already allows. |

Across a splice's outputs, one commitment number of one side counts once. The first design of that could be repeated without end: lower an output for
free, splice it into a new one, and lower that under the same number. A new splice therefore clears the credit. A splice also relies on the *lowest* commitment
of its output, not the latest, which the node could raise just for the approval. `model.rs` checks the bound with random commitments and splices.

Two channels, or a channel and the wallet, could each claim the same output of one transaction. A splice may spend only one channel, and the wallet's
rule counts the channel's share among its inputs.

Funding has a limit of its own, 0 by default. A node can open a channel to itself and leak a revocation secret, which would bypass `allowed_destinations`.

## State

One thread applies all waiting operations in one SQLite transaction. The example let several processes share a file, with a clock each. With one stored
clock, two writers either lose each other's measured time or add it twice. Since both had to be on one machine, they bought little, and the file is now locked.
**The approver is not replicated.** Its clock is the example's idea: only measured time counts.

Three replicas ask each question, so equal requests share one inspection and one audit line. The state is exact without that.

## Large commitments

966 HTLCs take 46 KB, and the limit was 4,096 bytes. A device that follows the released interface closes its link on a longer field, so the larger
limit is a capability, and a child without it gets the field empty. Deltas between commitments would fit in 4,096 bytes only on average, and the
approver would have to hold every HTLC. Requests above 2 KiB are inspected on half of the cores, apart from the others.

Under a backlog, the HTTP/2 library closed connections with `too_many_data_frames`: many small unread requests exhaust a budget that follows from the
connection's window. The approver and the channel service now use a window of 64 MiB.

## Not built

Sweep keys in the tree, and a commitment signature that only the approver releases. Without them a compromised node can still force-close, as the security model says.
