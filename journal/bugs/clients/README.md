# Bugs: clients

The Rust and Python clients, the commands, PSBTs and the example approver.

| Recurring cause | Examples |
|---|---|
| A lookup was handled like the signing call | [its permission](recorded-only-needs-counterparty-permission.md), [its verification](recorded-only-rejects-incomplete-record.md), [its request](recorded-only-accepts-other-request.md) |
| The watcher assumed that one epoch changes with every loss | [a restore](watcher-misses-loss-by-restore.md), [another tree](watcher-ignores-reservation-of-other-tree.md), [another coordinator](watcher-misses-replica-removal.md) |
| An answer that recorded nothing counted as final | [a delayed erasure](delayed-erasure-erases-later-session.md), [an answered one](answered-erasure-erases-later-session.md) |
| A parser dropped what it did not represent | [trailing data](psbt-ignores-trailing-data.md), [a key's encoding](psbt-rewrites-uncompressed-key.md) |
| A forked child inherited a lock without its thread | [a cache](client-in-forked-child-hangs.md), [an initializer](fork-interrupts-first-client.md) |

## Index

- [Aborted splices block the next one](aborted-splices-block-next-splice.md)
- [An erasure that answered `not_found` erased a later signature](answered-erasure-erases-later-session.md)
- [The approver rejected a joint wallet's descriptor](approver-rejects-joint-descriptor.md)
- [The example approver's sighash types depended on the input count](approver-sighash-all-depends-on-input-count.md)
- [A wrong clock freed the example approver's limit](approver-started-with-clock-behind-forgets-spends.md)
- [The approver trusted a txid that an input could change](approver-trusts-malleable-txid.md)
- [A backlog in the client starved its replies](backlog-starves-replies.md)
- [`bench --channel-updates` grows by 5.5 KB per session](bench-keeps-finished-channel-updates.md)
- [A changed range reused a channel's key](changed-range-reuses-key-index.md)
- [With a slow resolver, most commands could never succeed](cli-fails-with-slow-resolver.md)
- [Without a coordinator, the CLI ignored its timeout](cli-ignores-timeout-without-coordinator.md)
- [The CLI did not tell a generated ID without a result](cli-omits-generated-id.md)
- [A client in a forked child inherited held locks](client-in-forked-child-hangs.md)
- [The client sends a fixed `:authority`](client-sends-fixed-authority.md)
- [A damaged channel record returns an invalid signature, or blocks every channel](damaged-channel-record.md)
- [A delayed call deleted the signature of a later splice](delayed-call-deletes-splice.md)
- [A delayed erasure erases a later session](delayed-erasure-erases-later-session.md)
- [A delayed call hides the loss of a splice's nonce](delayed-spend-nonce-hides-lost-splice-nonce.md)
- [The manual's examples conflicted with each other](documented-examples-conflict.md)
- [Retention or a restore stranded a signed splice](expired-record-strands-signed-splice.md)
- [`tree export` printed descriptors that could not be spent as documented](export-accepts-own-key-of-other-channel.md)
- [A failed `Reestablish` deletes the report of a lost nonce](failed-reestablish-hides-lost-nonce.md)
- [One coordinator's refusal failed a new client's calls](first-refusal-fails-calls-while-connecting.md)
- [A force close depended on the coordinators](force-close-waits-for-coordinator.md)
- [A fork during a process's first connection left the child's clients hanging](fork-interrupts-first-client.md)
- [A hangup of `bench` leaks reservations](hangup-of-bench-leaks-reservations.md)
- [An interrupted `bench` kept its reservations](interrupted-bench-leaks-reservations.md)
- [The claim of a key range hides an open channel](key-range-claim-hides-first-channel.md)
- [Approvers with links to one state file exceeded the limit](linked-state-file-exceeds-limit.md)
- [A peer's malformed nonce is reported as the node's mistake](malformed-peer-nonce-does-not-fail-channel.md)
- [A missing channel database repeated funding keys](missing-database-reuses-funding-key.md)
- [A read in the node's process unlocked the channel database](node-process-unlocks-channel-database.md)
- [`nonce list --state` omits the reservations whose queries fail](nonce-list-hides-failed-queries.md)
- [`nonce watch` printed only the first batch of losses](nonce-watch-omits-lost-reservations.md)
- [`nonce watch` waited for reservations that had ended](nonce-watch-outlasts-its-reservations.md)
- [`nonce watch` printed `lost` for a reservation that had signed](nonce-watch-reports-consumed-nonce-as-lost.md)
- [`open` took the quota that an existing channel needed](open-takes-quota-of-existing-channel.md)
- [The `nestsig` package did not build](packaged-binary-does-not-build.md)
- [The limit on long polls starved watchers](poll-limit-starves-watchers.md)
- [`psbt sign` ignored trailing data](psbt-ignores-trailing-data.md)
- [`psbt sign --replace-nonces` releases any reservation that the PSBT names](psbt-releases-foreign-reservation.md)
- [`psbt sign` reordered the leaves of an output's script tree](psbt-reorders-output-leaves.md)
- [`psbt sign` rewrote a key in another wallet's input](psbt-rewrites-uncompressed-key.md)
- [`psbt sign` signed one input at a time after an outage](psbt-rounds-never-grow.md)
- [`psbt sign` stopped at a hidden rate limit](psbt-stops-at-rate-limit-below-own-auditor.md)
- [`psbt sign` leaked reservations if it could not write its output](psbt-unwritable-output-leaks-reservations.md)
- [`psbt sign` accepted files that describe two transactions](psbt-version-0-with-version-2-fields.md)
- [Python accepted the reply of another call](python-accepts-reply-of-other-type.md)
- [Python did not warn about empty pins](python-omits-warning-for-empty-pins.md)
- [A reconnection released live nonces, and kept cordoned ones](reconnection-releases-live-nonces.md)
- [`recorded_only` accepted the outcome of another request](recorded-only-accepts-other-request.md)
- [A lookup with a wrong `expected_public_key` blamed the coordinator](recorded-only-blames-coordinator-for-wrong-key.md)
- [`recorded_only` ignored its timeout](recorded-only-ignores-timeout.md)
- [A reader could not verify a session with a `nonce_id`](recorded-only-needs-counterparty-permission.md)
- [A lookup called the correct reply for an incomplete session invalid](recorded-only-rejects-incomplete-record.md)
- [A rejected erasure counted as done](rejected-erasure-counts-as-done.md)
- [`store channels` kept a removed channel](removed-channel-stays-listed.md)
- [A consumed reservation was unreadable after its tree's removal](removed-tree-hides-consumed-reservation.md)
- [A repeat accepts a wrong counterparty partial signature](repeat-accepts-invalid-counterparty-part.md)
- [A repeat after a lost nonce calls a valid signature invalid](repeat-after-lost-nonce-blames-peer.md)
- [The example approver's limit did not hold](repeated-approval-leaves-limit-window.md)
- [A caller's repeats all went to the coordinator that was cut off](repeats-stay-on-isolated-coordinator.md)
- [A restore blocked spliced channels, and revived revoked commitments](restore-revives-revoked-commitments.md)
- [A reused tree name made a pinned client discard true replies](reused-tree-name-blocks-pinned-release.md)
- [A revocation makes a dropped fee bump required again](revoke-restores-dropped-fee-bump.md)
- [The manual's order of a splice had no safe abort](splice-order-has-no-safe-abort.md)
- [A copy of a SQLite file opened as an older state](sqlite-copy-opens-as-older-state.md)
- [A stale channel database opened with revoked commitments](stale-channel-database-opens.md)
- [`status` confuses reordered replicas](status-confuses-reordered-replicas.md)
- [`status` showed one parent replica's view](status-hides-link-of-first-group-replica.md)
- [Clients and commands gave unsafe results or wrong advice](unpinned-client-trusts-coordinator.md)
- [An unwritable volume withholds the signatures for a force close](unwritable-volume-blocks-force-close.md)
- [The watcher kept failing on an untracked ID](watcher-fails-after-untracking.md)
- [One coordinator's rejection ended a watcher](watcher-fails-on-one-rejection.md)
- [The watcher ignored a reservation of another tree](watcher-ignores-reservation-of-other-tree.md)
- [The nonce epoch did not change when a restore removed reservations](watcher-misses-loss-by-restore.md)
- [The watcher missed a loss in a renamed tree](watcher-misses-loss-in-renamed-tree.md)
- [The watcher never queried a repeated reservation](watcher-misses-repeated-reservation.md)
- [The watcher trusted one coordinator's epoch](watcher-misses-replica-removal.md)
- [Frequent epoch changes starved the watcher's scan](watcher-starves-during-restart-loop.md)
- [The watcher reported nothing with a short timeout](watcher-with-short-timeout-reports-nothing.md)
- [Python's watcher reported nothing with a timeout of 0](watcher-with-zero-timeout-reports-nothing.md)
- [One start with a wrong `id_prefix` blocked a channel for good](wrong-id-prefix-blocks-channel.md)
- [`wait_for_lost_nonces(timeout_s=0)` does not return a known loss](zero-timeout-hides-lost-channels.md)
