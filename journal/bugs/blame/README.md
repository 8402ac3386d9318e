# Bugs: blame

Culprits, admission, retries and overload.

| Recurring cause | Examples |
|---|---|
| The time to open a link counted as the child's silence | [a handshake](handshake-counts-as-silence.md), [a SYN](syn-retransmission-counts-as-silence.md), [a backoff](redial-backoff-blames-recovered-node.md) |
| Evidence outlived its fault, or was applied to another request | [a recovered subtree](failure-names-recovered-subtree.md), [another client](refusal-of-another-client-is-recorded.md), [another tree](repeat-gets-culprits-of-forbidden-tree.md) |
| A call that waited for another had no evidence of its own | [a repeat](waiting-repeat-names-no-culprit.md), [a takeover](blocked-takeover-names-no-culprit.md), [a check](repeat-behind-check-misses-culprit.md) |
| A controller took a stall for latency or for a queue | [a pause](stall-rejects-calls-after-pause.md), [a partition](repeated-partition-rejects-calls.md), [an approver](approver-stall-outlasts-recovery.md) |
| Work that could not succeed used up the capacity | [retries](retries-keep-rate-limits-exhausted.md), [nearly expired calls](stall-leaves-tree-unable-to-sign.md), [refusals](refusal-flood-delays-sessions.md) |

## Index

- [A distant window never grew](abrupt-load-is-rejected-indefinitely.md)
- [The concurrency limit outlasted an approver's stall](approver-stall-outlasts-recovery.md)
- [One approver timeout rejects later load](approver-timeout-rejects-later-load.md)
- [`audit open` printed an undocumented reason](audit-open-prints-removed-reason.md)
- [A blocked takeover names no culprit](blocked-takeover-names-no-culprit.md)
- [A burst outlasts the queue of a low rate limit](burst-outlasts-rate-limit-queue.md)
- [Bursts of erasures, releases and queries bypass admission](bursts-bypass-admission.md)
- [A check records a holder that has returned](check-records-returned-holder.md)
- [The simulator did not attribute an idle clone's late conflict to the clone](checker-misses-late-conflict-of-a-clone.md)
- [The loser of a race names a healthy holder without replica tags as `unavailable`](checker-rejects-unknown-consumed-part.md)
- [A coordinator without children stayed ready](coordinator-without-children-stays-ready.md)
- [One corrupt replica failed a session that its sibling could sign](corrupt-replica-fails-session-with-repaired-sibling.md)
- [A corrupt replica is not recorded while its sibling is paused](corrupt-replica-with-paused-sibling.md)
- [A dead holder below an old group was never named](dead-leaf-below-old-group-is-not-named.md)
- [A dead standby device fails a late holder](dead-standby-device-fails-late-holder.md)
- [Distant sessions with reserved nonces waited for slots on an idle tree](distant-reserved-sessions-wait-for-slots.md)
- [With distant signers, an idle cluster rejected sessions with reserved nonces](distant-signers-shrink-reserved-window.md)
- [A draining group counted as overloaded](draining-group-rejects-calls.md)
- [A session fails for an ended partition although its reserved attempt is signed](ended-fault-fails-reserved-attempt.md)
- [Checks that fail elsewhere fill a healthy signer's rate limit](failed-checks-fill-healthy-rate-limit.md)
- [A failure named a subtree that had recovered](failure-names-recovered-subtree.md)
- [A full quota was recorded as a failure](full-quota-below-own-auditor-is-recorded.md)
- [A handshake counts as silence](handshake-counts-as-silence.md)
- [Hedges used up the spare capacity of calls with a short timeout](hedges-use-up-spare-capacity.md)
- [An interrupted attempt appeared to blame the counterparty](interruption-names-counterparty.md)
- [One coordinator's pool held a whole quota](known-32-idle-pool-delays-peer.md)
- [The last retry of a check replaces a culprit's path](last-check-retry-truncates-path.md)
- [A session whose leaf returned too late named nobody](late-call-names-no-culprit.md)
- [A late trace shortened a session's slowest path](late-trace-shortens-slowest-path.md)
- [A link without a hello stayed open](link-without-hello-is-not-dialed-again.md)
- [A deployment in another schema counted as a peer](other-schema-prevents-blame.md)
- [Under overload, admitted attempts expired at a leaf with large batches](overload-expires-admitted-attempts.md)
- [An overloaded group starved another in its process](overloaded-group-silences-cohosted-group.md)
- [Only one tree was probed](own-auditor-hides-failure-from-second-tree.md)
- [Retries kept an approver overloaded](pause-keeps-approver-overloaded.md)
- [A stale finding named a healthy leaf](paused-group-blames-healthy-child.md)
- [A paused leaf below an own auditor is often not recorded](paused-leaf-below-own-auditor-is-late.md)
- [One compromised parent or child stalls other trees](peer-flood-stalls-other-trees.md)
- [A coordinator forgot its peers](peer-status-expiry-blames-healthy-child.md)
- [The dialer's backoff counted as the child's silence](redial-backoff-blames-recovered-node.md)
- [A flood of refused reservations delays ordinary sessions](refusal-flood-delays-sessions.md)
- [One request's refusal was recorded for another session](refusal-of-another-client-is-recorded.md)
- [A repeat that waits behind a check names a healthy node, or none](repeat-behind-check-misses-culprit.md)
- [A repeat of an ordinary session named a healthy, busy child](repeat-between-retries-names-busy-child.md)
- [A call got the culprits of another tree](repeat-gets-culprits-of-forbidden-tree.md)
- [A call with a valid counterparty part blamed the counterparty](repeat-inherits-counterparty-culprit.md)
- [A repeat names the culprit of a fault that has ended](repeat-names-culprit-of-ended-fault.md)
- [A call named a child that had failed once, not the one that failed it throughout](repeat-names-recovered-child.md)
- [A repeated check reused a booking that had left the backlog](repeated-check-reuses-drained-booking.md)
- [A second partition counted as overload](repeated-partition-rejects-calls.md)
- [A replica hides a dead holder below an old group](replica-hides-dead-holder-below-old-group.md)
- [Retries exhaust a sibling's rate limit, and name it](retries-blame-rate-limited-sibling.md)
- [Retries kept the rate limits exhausted](retries-keep-rate-limits-exhausted.md)
- [A short session just after a partition recorded a healthy node](short-call-after-partition-is-recorded.md)
- [A short call behind stalled attempts names an ancestor of the late leaf](short-call-names-an-ancestor.md)
- [After a short power loss, the oldest waiting sessions started last and expired](short-power-loss-leaves-sessions-unsigned.md)
- [One short timeout collapsed the throughput of a tree whose latency varies](short-timeout-collapses-throughput.md)
- [Calls with a short timeout were rejected below the capacity](short-timeouts-are-rejected-below-capacity.md)
- [A sibling's refusals made a stalled child look overloaded](sibling-refusals-hide-stall.md)
- [The simulator overstated the capacity of a group or a coordinator with one core](simulator-overstates-group-capacity.md)
- [One flow filled a child's window](slow-approvals-block-other-tree.md)
- [A slow approver exhausts another signer's rate limit](slow-approver-exhausts-other-rate-limit.md)
- [An approver of 1 s signs under half of 100 ordinary sessions per second](slow-approver-limits-ordinary-sessions.md)
- [Load did not follow the replicas' speed](slow-replica-keeps-its-load.md)
- [A slow standby kept the load from a healthy replica](slow-standby-idles-healthy-replica.md)
- [A window that was still growing rejected calls](slow-start-rejects-calls.md)
- [One fast reply in the past stopped the tail probes of an idle tree](stale-minimum-latency-stops-tail-probes.md)
- [After a stall, every attempt started too late](stall-leaves-tree-unable-to-sign.md)
- [A stall after a pause counted as overload](stall-rejects-calls-after-pause.md)
- [A stalled attempt with a reserved nonce named only an ancestor](stalled-attempt-names-only-ancestor.md)
- [Sessions that waited in their checks are rejected when the stall ends](stalled-checks-are-rejected.md)
- [A stalled store was recorded as a slow tree's lateness](stalled-claim-blames-slow-tree.md)
- [Reports of distant groups came too late](stopped-leaf-below-distant-group-is-not-named.md)
- [Calls that a store's stall releases together name a healthy child](store-stall-names-healthy-child.md)
- [TCP's retransmission delay counts as silence](syn-retransmission-counts-as-silence.md)
- [Repeats named no culprit after a takeover had started, although a holder was dead](takeover-hides-dead-holder.md)
- [TCP's backoff on an open link counted as silence](tcp-backoff-counts-as-silence.md)
- [One undecided approval blocked every tree](timed-out-approvals-block-other-tree.md)
- [Occasional undisclosed failures stopped retries](undisclosed-failures-stop-retries.md)
- [An overload of sessions with reserved nonces collapses the goodput](unlimited-checks-collapse-goodput.md)
- [A waiting repeat named nobody](waiting-repeat-names-no-culprit.md)
- [A withheld record names no culprit](withheld-record-names-no-culprit.md)
- [A witness's restart silences a signer with many reservations](witness-restart-silences-full-signer.md)
