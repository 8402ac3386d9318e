# Repeating a reply, and announcing capabilities

[The fan-out](fan-out.md) replaces this entry's rule for when to repeat, and [replica choice](replica-choice.md) its handling of paused replicas.

## Problem

With 10 ms on each link, 1% of delayed replies at each of 30 leaves raised p99 from 61 to 220 ms. A hedge
repeats the whole tree, and p99 needed four in sequence. A session with a reserved nonce had no protection.

## Announcing a capability

At commit `9d3e81e` both ends close a link on an unknown record, and vendors' signers were told to do the same.

| Option | Verdict |
|---|---|
| An HTTP/2 header on the call | The state machines, the simulator and captures would not see it, and each runtime would need a new event. |
| Send a new hello, and reconnect with the old one after a refusal | A failed link and a warning for each old child |
| A marker key in the parent's hello, which already lists keys that a child may not know | Chosen, after SSH's `ext-info-c`. The marker is a valid point, since a device may parse each key. |

The announcement and the bookmarks precede the child's hello. The hello therefore ends the list, and no
nonce can arrive before the last bookmark.

With every second signer and group at `9d3e81e` and the others new, every session was signed, and only links
between two new nodes carried repeats.

The replica ID is random per start. An ID in a file would survive restarts, but replicas are made by copying
directories, and a reserved nonce does not survive a restart anyway.

## Keeping replies

Every signature pays for the cache, and about 1% use it. Request IDs ascend, so the cache is a sorted ring: an
insertion is one write at its end, and only a repeat searches. A hash map would touch random memory for each
signature, under keys that the parent chooses.

## When to repeat

The rule is RACK-TLP's: at once if a later request was answered, else after a timer. Two additions bound
needless repeats. An overtaken request must be as old as the median, because approvers and worker threads
reorder replies. A silent replica gets one new repeat per doubling interval, because a pause makes every
request overdue at once. These were reasoned, not measured separately. On an overloaded machine about 3% of the
replies were sent twice.

The first run, before any change to hedging, gave a p99 of 73.9 ms against 63.5 ms without the fault, at 1.02
attempts per session. That is a ratio of 1.16, of which one round trip of 10 ms explains nearly all. Less is
possible only by sending each repeat before its reply is due, which would double the frames.

## Delay on one machine

Proxies would double the system calls, and need every address rewritten. Instead each process delays the
connections that it accepts. Every link has one accepting end, so this covers any client and the replicated
store, and leaves out the witnesses by not asking them. A thread wakes the connections, because Tokio's timers
round up to milliseconds.

## Paused replicas

`Repeat` cannot help a paused process, and the first figure with two replicas was a ratio of 3.5 to 4.2. The
simulator reproduced it on the large tree. A withdrawal overtook only the attempts older than the median latency.
The younger ones, which are most of them behind 10 ms links, waited until a session with fresh nonces had
finished, and so took three trips down the tree. They are now hedged when the first fresh nonce arrives, which is
also the earliest moment at which a hedge can start. This applies only without queuing, where withdrawals are
rarely mistaken. The same commit keeps one long silence from setting the jitter estimate, which delays detection.
Together they lowered the simulated p99 from 144 to 106 ms, against 49 ms without pauses. They were not measured apart.
