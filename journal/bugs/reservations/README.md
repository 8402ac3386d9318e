# Bugs: reservations

Reserved nonces, their quotas and their release.

| Recurring cause | Examples |
|---|---|
| A replica was identified by its address or index | [swapped addresses](swapped-replicas-lose-reservations.md), [reordered devices](reordered-devices-lose-reservations.md), [a move](moved-holder-loses-reservations.md) |
| A silent peer counted as having no replicas | [a restart](restart-beside-paused-peer-loses-reservations.md), [a store outage](store-outage-loses-reservations.md) |
| A temporary fault consumed a nonce's only attempt | [an overload](overload-consumes-reserved-nonces.md), [a closed link](closed-group-link-consumes-reservations.md), [a slow approval](slow-approval-loses-reserved-nonce.md) |
| A cancellation existed only in memory | [an outage](releases-during-outage-leak-quota.md), [a changed address](changed-address-leaks-quota.md) |
| A tree was resolved by its name instead of its key | [a reused name](reused-tree-name-loses-reservations.md), [an alias](repeat-under-tree-alias-loses-nonce.md) |

## Index

- [A replica that was added behind a partition lost its reservations](added-replica-behind-partition-loses-reservations.md)
- [Adding a replica lost its reservations](added-replica-loses-reservations.md)
- [Losses that a batch query finds name only an ancestor](batch-query-of-losses-names-only-ancestor.md)
- [A group rebuilds a reservation that was cancelled during its fetch](cancelled-reservation-is-rebuilt.md)
- [Changing an address after an exchange lost reservations](changed-address-after-swap-loses-reservations.md)
- [A changed address dropped cancellations](changed-address-leaks-quota.md)
- [A changed address lost the attempts that were sent to the old one](changed-address-loses-sent-attempts.md)
- [A client could exceed its limit](client-limit-applies-per-parent.md)
- [Two clients could share a limit on reservations](clients-share-a-tag.md)
- [Clients with equal tags shared one limit](clients-with-equal-tags-share-limit.md)
- [A clone of a holder counted as its restart](cloned-replica-loses-reservations.md)
- [A session destroyed a nonce that could not sign yet](closed-group-link-consumes-reservations.md)
- [A common second witness loses the table at one rollback](common-second-witness-loses-table.md)
- [A consumed reservation became live again](consumed-reservation-becomes-live.md)
- [A coordinator that is cut off with its site records a nonce that one replica holds](cut-off-coordinator-records-local-nonce.md)
- [A group's replica that is cut off from a child fails its reserved sessions](cut-off-group-fails-reserved-sessions.md)
- [A group that lacks its part hides the fault of a signer below it](dead-group-replica-hides-signer-fault.md)
- [Sessions for a dead replica's nonces block those of its sibling](dead-replica-blocks-reservations-of-sibling.md)
- [A device without an Announcement lost reservations](device-without-announcement-loses-reservations.md)
- [If one address reaches different replicas, a coordinator's outage loses its reservations](equal-address-loses-reservation.md)
- [A session in a tree with an equal group lost its reservation](equal-group-loses-reservation.md)
- [The end of a reservation cancels the one with the same ID in another store](equal-nonce-id-cancels-reservation-of-other-store.md)
- [An expired session stranded its nonce](expired-session-strands-claimed-nonce.md)
- [A stopped peer's wildcard blocked cancellation checkpoints](expired-wildcard-blocks-checkpoints.md)
- [The expiry of a failed session ends its live reservation](expiry-of-failed-session-ends-live-reservation.md)
- [A replica without its audit log kept getting reservations](failing-audit-log-loses-every-reservation.md)
- [A disk that fills just after a release hides it](full-disk-before-shrink-hides-release.md)
- [Full disks hid ended reservations and completed closes](full-disks-hide-ended-reservations.md)
- [Many full first replicas failed a reservation](full-first-replicas-fail-reservation.md)
- [A restart at a gauge of 0 lost a session](gauge-omits-kept-replies.md)
- [A group dropped the cancellation of a reconciliation pass](group-drops-repeated-cancellation.md)
- [After a group's restart, a distant tree needs twice the timeout](group-restart-doubles-signing-time.md)
- [An attempt with too little time lost its nonce](held-call-loses-reserved-nonce.md)
- [Incomplete peer statuses counted as evidence of a loss](incomplete-peer-status-loses-reservations.md)
- [One invalid request told a group from a signer](invalid-request-reveals-group.md)
- [A killed coordinator lost the attempts that it had sent](killed-coordinator-loses-sent-attempts.md)
- [The last coordinator on PostgreSQL never found a reservation lost](last-coordinator-never-finds-reservation-lost.md)
- [A killed coordinator's late attempt made the takeover record a loss](late-attempt-overtakes-takeover.md)
- [A delayed extension looked like a rollback](late-extension-causes-false-conflict.md)
- [A tree that a signer had left kept its shared quota](left-tree-keeps-shared-quota.md)
- [Long names shortened the culprit of a loss](long-names-shorten-loss-culprit.md)
- [A loss that a query found named only an ancestor](lost-reservation-names-only-ancestor.md)
- [A lost reservation stayed unknown](lost-reservation-stays-unknown.md)
- [A moved holder loses its reservations](moved-holder-loses-reservations.md)
- [A moved witness loses reservations](moved-witness-loses-reservations.md)
- [After a new audit key, `ListNonces` omits every earlier reservation](new-audit-key-empties-nonce-list.md)
- [Shared reservations keep their quota after a new audit key](new-audit-key-leaks-shared-quota.md)
- [`ListNonces` returned complete, empty lists](nonce-list-omits-reservations.md)
- [A coordinator of 8f30687 deleted the release that follows a claim](old-coordinator-deletes-late-release.md)
- [An old coordinator misread two new nonce records](old-coordinator-misreads-new-records.md)
- [An overload lost reserved nonces](overload-consumes-reserved-nonces.md)
- [One parent could block another's cancellation of a shared reservation](parent-blocks-cancellation.md)
- [A compromised parent cancels another parent's reservations](parent-cancels-reservation-of-other-parent.md)
- [A pause of one leaf cost reserved nonces at another's rate limit](pause-releases-claims-above-rate-limit.md)
- [A paused coordinator blamed a healthy child](paused-coordinator-blames-healthy-child.md)
- [A paused example device lost reserved nonces](paused-device-loses-reserved-nonce.md)
- [A peer that lacked the holder's address confirmed a cancellation](peer-checkpoint-leaks-quota.md)
- [A burst of queries destroyed other reservations](query-burst-consumes-other-reservations.md)
- [A group that gets only queries never finds the loss of an untagged child](query-misses-loss-of-untagged-child.md)
- [A query waits for a paused replica of a group](query-waits-for-paused-group.md)
- [Reservations failed before the quota alert fired](quota-alert-misses-refusals.md)
- [A recovered store cancelled another store's reservations](recovery-cancels-reservations-of-other-store.md)
- [A new nonce with a released nonce's ID got that nonce's withheld signature](recurring-id-gets-withheld-signature.md)
- [One refusal sent reservations to a cordoned replica](refusal-sends-reservations-to-cordoned-replica.md)
- [A refusal sent reservations to an isolated replica](refusal-sends-reservations-to-isolated-replica.md)
- [Refused reservations answered `outcome_unknown`](refused-reservations-are-late.md)
- [A takeover that a holder refused for good had no outcome](refused-takeover-has-no-outcome.md)
- [A rejected session reaches the approver](rejected-session-reaches-approver.md)
- [The release of an old reservation answered `not_found`](release-of-old-reservation-answers-not-found.md)
- [A released nonce signed after retention had deleted its release](released-nonce-signs-after-expiry.md)
- [Confirmed releases leaked a signer's quota](releases-during-outage-leak-quota.md)
- [A reload allows counterparties without a quota](reload-allows-counterparty-without-quota.md)
- [A removal beside a paused peer lost reservations](removal-beside-paused-peer-loses-reservations.md)
- [Nobody could release a removed client's reservations](removed-client-strands-reservations.md)
- [A removed link keeps a signer's pooled quota](removed-link-keeps-pooled-quota.md)
- [Renaming a tree stranded its reservations](removed-tree-name-strands-reservations.md)
- [Reordering a device's replicas lost its reservations](reordered-devices-lose-reservations.md)
- [The table stayed at a former first witness](reordered-witnesses-lose-table.md)
- [A repeat raced the running attempt](repeat-interrupts-running-claim.md)
- [A repeat under another name of its tree lost the reserved nonce](repeat-under-tree-alias-loses-nonce.md)
- [A repeated reservation returned a lost nonce](repeated-reservation-returns-lost-nonce.md)
- [A replica that was added beside a device lost its reservations](replica-added-beside-device-loses-reservations.md)
- [Reservations stayed on a replica that could not issue them](reservations-ignore-working-replica.md)
- [Reservations kept returning to a slow replica](reservations-return-to-slow-replica.md)
- [Reservations stay on a replica without its approver](reservations-stay-on-replica-without-approver.md)
- [A restart beside a paused peer lost reservations](restart-beside-paused-peer-loses-reservations.md)
- [A restarted coordinator records a live reservation as lost](restarted-coordinator-asks-sibling.md)
- [A restarted group named a child that it had not asked](restarted-group-blames-unasked-child.md)
- [A restarted old coordinator misreads a release](restarted-old-coordinator-misreads-release.md)
- [Restored backups displaced running replicas](restored-backups-displace-running-replicas.md)
- [A coordinator that resumes from a memory snapshot cancels recorded reservations](resumed-coordinator-cancels-reservations.md)
- [A tree's reused name lost reservations](reused-tree-name-loses-reservations.md)
- [A resumed snapshot kept its epoch](rollback-loses-reservations-without-new-epoch.md)
- [A backlog did not drain behind several rate limits](several-rate-limits-collapse-throughput.md)
- [A holder that was silent during a takeover's check lost the reservation](silence-at-takeover-loses-reservation.md)
- [An approval that times out loses a reserved nonce](slow-approval-loses-reserved-nonce.md)
- [A delayed answer to a check was never repeated](slow-check-reply-is-not-repeated.md)
- [On a slow store, a session claimed its reserved nonce in an endless loop](slow-store-repeats-claims-forever.md)
- [Releasing an unknown ID destroyed a later reservation](stale-release-destroys-reservation.md)
- [A status that predated a replica lost its new reservations](stale-status-loses-new-reservation.md)
- [Checks that waited for a dead leaf blocked healthy trees](stalled-checks-block-healthy-tree.md)
- [A coordinator claimed a nonce whose holder it could not reach](stalled-link-consumes-reservations.md)
- [Reservations that wait for a dead leaf block those of healthy trees](stalled-reservations-block-healthy-tree.md)
- [A stopped member hid a lost reservation](stopped-member-hides-lost-reservation.md)
- [A store error dropped a finished signature](store-error-discards-finished-signature.md)
- [An outage of the store lost a live reservation](store-outage-loses-reservations.md)
- [Replicas that exchanged their addresses lost their reservations](swapped-replicas-lose-reservations.md)
- [A witness's rollback, or restarts during a freeze, lose the table of bindings](table-needs-its-witnesses.md)
- [The table of bindings trusted foreign chains and keys, and old members outranked new ones](table-trusted-foreign-chains-and-keys.md)
- [A nonce that was never recorded keeps its quota](unrecorded-nonce-keeps-quota.md)
- [Used guarantees reduced the quota](used-guarantee-reduces-quota.md)
- [A verdict hid the conflict of a used nonce](verdict-hides-conflict-of-used-nonce.md)
- [Moving a witness in two reloads lost its reservations](witness-moved-in-two-steps-loses-reservations.md)
- [A reload confuses two witnesses with one name](witnesses-with-one-name-are-confused.md)
