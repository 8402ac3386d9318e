# Bugs: access

Keys, certificates, reloads, freezes, audit logs and the runbook.

| Recurring cause | Examples |
|---|---|
| A reload was not atomic, or changed more than its file | [an invalid list](invalid-clients-list-widens-access.md), [an invalid TLS file](invalid-tls-file-applies-whole-reload.md), [a rate limit](reload-charges-rate-limit-again.md) |
| A permission was not checked again before the answer | [a removed client](removed-client-still-receives-signatures.md), [a narrowed policy](narrowed-policy-releases-waiting-signature.md), [a kept reply](frozen-signer-releases-kept-reply.md) |
| A process trusted memory that a snapshot had restored | [a freeze](memory-snapshot-lifts-freeze.md), [a secret nonce](restored-host-reuses-nonce.md), [TLS record nonces](restored-machine-repeats-record-nonces.md) |
| A procedure assumed one uninterrupted run | [a passphrase](documented-blocks-destroy-backup-passphrase.md), [a key and its certificate](interrupted-install-leaves-mismatched-key.md), [a store's move](runbook-deletes-live-store.md) |
| Answers depended on the space of the audit spool | [lookups](distinct-lookups-fill-audit-spool.md), [a shutdown](shutdown-fills-audit-spool.md), [a slow log](slow-audit-log-grows-spool.md) |

## Index

- [An approver's graceful reconnection lost reserved nonces](approver-connection-rotation-loses-reserved-nonces.md)
- [The approver refuses three kinds of honest funding](approver-refuses-honest-fundings.md)
- [The approver read no signal during a reload](approver-reload-blocks-sigterm.md)
- [The unencrypted archive holds the former store after a migration to PostgreSQL](archive-contains-migrated-store.md)
- [`backup save` silently omits an audit key outside the directory](archive-omits-linked-key.md)
- [The audit log said `signed` for a withheld signature](audit-line-for-withheld-signature.md)
- [The backup block failed while the audit log grew](backup-block-fails-with-audit-log.md)
- [The backup of a group's directory failed while it signed](backup-block-fails-with-new-bookmark.md)
- [The backup of an outdated replica restores as a freeze of the whole signer](backup-of-outdated-replica-freezes-sibling.md)
- [`backup save` failed for an approver](backup-save-rejects-approver.md)
- [A blocked audit log hung a coordinator's calls](blocked-audit-log-hangs-calls.md)
- [A signer's blocked audit log raised no alert](blocked-signer-audit-log-raises-no-alert.md)
- [The ceremony replaced a tree's key, and said nothing of approvers](ceremony-changes-tree-key.md)
- [New nodes accepted revoked keys, and a dropped client could return](ceremony-forgets-revocations.md)
- [After an incident, the ceremony installed the stolen key again](ceremony-installs-replaced-keys.md)
- [Documented steps failed in a deployment from the ceremony](ceremony-refuses-documented-steps.md)
- [A changed approver lost reserved nonces](changed-approver-loses-reserved-nonces.md)
- [Clients used a TLS key that all users could read](clients-accept-world-readable-key.md)
- [A clock step or pause loses reserved nonces](clock-step-loses-reserved-nonces.md)
- [An archive held a moved store, and the migration ignored the configured CA](commands-bypass-configured-protection.md)
- [`config check` accepted an invalid cluster file](config-check-accepts-invalid-cluster-file.md)
- [`config check` accepted an unusable `bookmark_file`](config-check-accepts-unusable-bookmark-file.md)
- [`--confirm` on a host created keys](confirm-creates-keys.md)
- [`--confirm` installed a deployment that could not work](confirm-installs-unusable-deployment.md)
- [A crash lost a coordinator's audit lines](crash-loses-audit-lines.md)
- [The approver's errors for destinations named the wrong cause](destination-errors-name-wrong-cause.md)
- [Distinct lookups fill the audit spool](distinct-lookups-fill-audit-spool.md)
- [The manual's blocks overwrote the backup passphrase](documented-blocks-destroy-backup-passphrase.md)
- [The bundle revokes a dropped client's first key, not its current one](dropped-client-keeps-rotated-key.md)
- [An earlier self-freeze hides a saved freeze](earlier-self-freeze-hides-saved-freeze.md)
- [`enroll` could not change trees with equal children](enroll-cannot-change-aliased-trees.md)
- [`enroll` wrote an invalid configuration](enroll-writes-invalid-config.md)
- [A repeat with `expected_public_key` gets a record of another tree or channel](expected-key-bypasses-tree-access.md)
- [The approver's log shows 0 for a payment that counted](failed-audit-write-hides-counted-amount.md)
- [A failed `certificate install` left a mismatched key](failed-install-leaves-mismatched-key.md)
- [A failed reload revoked a CA for too long](failed-reload-keeps-ca-revoked.md)
- [A failed reload ignored removals](failed-reload-keeps-removed-access.md)
- [A failed reload refused a tree that both policies permit](failed-reload-refuses-permitted-tree.md)
- [A restart loses audit lines that neither the log nor its spool accepted](failed-spool-loses-audit-lines.md)
- [A failing audit log hid recorded sessions](failing-audit-log-hides-recorded-session.md)
- [`freeze` keeps failing after the manifest has changed a signer's witness](freeze-fails-after-witness-change.md)
- [`freeze` succeeded while a replica kept signing](freeze-ignores-invalid-descriptor.md)
- [`freeze` succeeded while another replica signed](freeze-misses-replica.md)
- [`freeze` fails for a replica that no file lists](freeze-waits-for-dropped-replica.md)
- [A frozen signer issued reservations](frozen-signer-issues-reservations.md)
- [A frozen signer released its kept reply](frozen-signer-releases-kept-reply.md)
- [Polling exhausts the audit spool on a full disk](full-disk-exhausts-audit-spool.md)
- [A hung disk blocks a signer's start](hung-disk-blocks-signer-start.md)
- [A node paid out all later income, and nothing counted](income-hides-payments.md)
- [A peer used up the limit of all channels for free](incoming-htlcs-exhaust-channel-limit.md)
- [The systemd guide left directories inaccessible](init-as-root-hides-state-directory.md)
- [Two kinds of valid certificate chains are refused](install-rejects-valid-chain.md)
- [An interrupted `certificate install` leaves a mismatched key](interrupted-install-leaves-mismatched-key.md)
- [A rejected reload widened access](invalid-clients-list-widens-access.md)
- [An invalid enrollment blocks the removal of another](invalid-enrollment-blocks-removal-of-another.md)
- [An invalid `parents` dropped valid enrollments](invalid-parents-drop-enrollments.md)
- [An invalid TLS file did not stop the rest of a reload](invalid-tls-file-applies-whole-reload.md)
- [An invented commitment fee hides a splice-out](invented-fee-hides-splice-out.md)
- [An invented commitment fee hides a splice into the node's own channel](invented-fee-hides-splice-to-own-channel.md)
- [Revoking a node's own key lifts the revocations that it had signed](key-rotation-lifts-revocation.md)
- [A killed `certificate install` leaves a copy of both keys](killed-install-leaves-key-copy.md)
- [An intermediate CA in PostgreSQL's CA file was a trust anchor](known-14-intermediate-ca-is-trust-anchor.md)
- [A later backup created a second key](later-backup-creates-second-key.md)
- [`dev layout` created the store on the wrong machine](layout-omits-embedded-store.md)
- [A denial with a long reason was retried](long-denial-reason-is-retried.md)
- [A memory snapshot lifts a freeze](memory-snapshot-lifts-freeze.md)
- [A restored signer kept its lost address](moved-signer-cannot-confirm-freeze.md)
- [A narrowed policy did not stop a waiting signature](narrowed-policy-releases-waiting-signature.md)
- [`--new-key` reused a pending key](new-key-reuses-pending-key.md)
- [The ceremony's new replica lifted a freeze, and dropped the owner's approver](new-replica-lifts-freeze.md)
- [`ListNonces` ignored `id_prefix`](nonce-list-ignores-id-prefix.md)
- [`nonce watch` hid a TLS error](nonce-watch-hides-tls-error.md)
- [One record told a parent that its child was a group](notice-reveals-group.md)
- [A signer's backup failed to restore under a newer rule](old-signer-backup-is-rejected.md)
- [An older disk lifted a group's or coordinator's revocations](older-disk-lifts-revocation.md)
- [An older disk opened a replicated store to a revoked key](older-disk-opens-store-to-revoked-key.md)
- [An older disk brings back a removed client, and a new coordinator a former tree's records](older-disk-restores-removed-client.md)
- [An open link to a witness hides a later freeze](open-witness-link-hides-later-freeze.md)
- [Another node's configuration was applied](other-nodes-config-is-applied.md)
- [One rolled-back replica failed nearly all sessions](outdated-replica-fails-sessions.md)
- [Outputs overwrote key files](output-overwrites-key.md)
- [A group took a parent of its own name for its owner](parent-with-name-of-group.md)
- [A connection to PostgreSQL outlasted any restore](postgres-connection-outlasts-restore.md)
- [An error quoted part of PostgreSQL's password](postgres-password-in-error.md)
- [`process stop` killed another node, and `process reload` a new one](process-signals-wrong-node.md)
- [A rebuilt coordinator could not release reservations](rebuilt-coordinator-cannot-release-nonces.md)
- [`store recover` as root blocked the next start](recover-as-root-blocks-start.md)
- [A rehearsal's keys became those of production](rehearsal-keys-become-production-keys.md)
- [SIGHUP applied a new audit key](reload-applies-new-audit-key.md)
- [A reload charged waiting requests again](reload-charges-rate-limit-again.md)
- [A reload discarded the approver's decision](reload-discards-approver-decision.md)
- [A new client's connection kept the limits of an unlisted one](reload-keeps-limits-of-unlisted-connection.md)
- [A reload reconnected to the approver](reload-reconnects-to-approver.md)
- [A removed client still received signatures](removed-client-still-receives-signatures.md)
- [Removing a tree returns its records to a client that had lost access](removed-tree-widens-access.md)
- [A renamed coordinator got an empty store, and signed an ID again](renamed-coordinator-signs-id-again.md)
- [Renewing a coordinator's certificate locked out its clients](renewal-drops-coordinator-host.md)
- [A renewed certificate was tried only once](renewed-certificate-is-never-retried.md)
- [Shifting the manifest's replicas lost every reservation](reordered-replicas-lose-reservations.md)
- [A repeated freeze is reported as saved, and never written](repeated-freeze-is-reported-as-saved.md)
- [Repeating a funding transaction counted the channel's payments again](repeated-funding-counts-payments-again.md)
- [A repeated `start.sh --init-store` started nothing](repeated-init-store-starts-nothing.md)
- [A repeat of "A lost store" skipped the recovery](repeated-lost-store-block-skips-recovery.md)
- [A repeated restore block stopped the coordinator](repeated-restore-block-stops-coordinator.md)
- [Two of the manual's scripts fail where they should go on](repeated-runbook-blocks-fail.md)
- [A repeated step of "A stolen TLS key" drops appended certificates](repeated-step-drops-stolen-certificate.md)
- [A restored replica signs beside a frozen sibling that lists it](replica-ignores-unlisted-frozen-sibling.md)
- [A new replica kept the original's TLS key](replica-keeps-original-tls-key.md)
- [A replica truncated the original's audit log](replica-truncates-shared-audit-log.md)
- [Replicas with equal names freeze each other](replicas-with-equal-names-freeze-each-other.md)
- [A restart loses queued audit lines](restart-loses-queued-audit-lines.md)
- [A restore hid a running replica from `freeze`](restore-hides-running-replica-from-freeze.md)
- [A restore from before a witness's replacement lifted a freeze](restore-with-former-witness-lifts-freeze.md)
- [One restore of a host reuses a nonce](restored-host-reuses-nonce.md)
- [A restored machine repeats TLS record nonces](restored-machine-repeats-record-nonces.md)
- [A signer that was rebuilt from a backup forgets its former witnesses](restored-signer-forgets-former-witness.md)
- [A returning witness freezes a resumed signer again](returning-witness-freezes-resumed-signer.md)
- [A reused tree name granted the former tree's records](reused-tree-name-grants-former-records.md)
- [The review listed no change once the directories had moved](review-omits-changes-of-moved-directories.md)
- [A revocation of the parent's key missed the signer's other replica](revocation-misses-other-replica.md)
- [`certificate revoke` and `pin` succeeded without effect](revoke-succeeds-without-effect.md)
- [A revoked approver still approves](revoked-approver-still-approves.md)
- [The runbook's backup omits the history of trees](runbook-backup-omits-tree-history.md)
- [Continuing after a failed runbook step accepted the wrong store](runbook-continues-after-failed-step.md)
- [The block "A full disk" deleted the live store, or failed on a full disk](runbook-deletes-live-store.md)
- [The runbook revoked the ceremony's coordinator key, not the current one](runbook-keeps-current-coordinator-key.md)
- ["A lost store" restored one directory and accepted another](runbook-recovers-wrong-store.md)
- [A second restore of one snapshot lifts a freeze](second-restore-lifts-freeze.md)
- [A second start erases the running coordinator's audit spool](second-start-erases-audit-spool.md)
- [A second "A full disk" linked a stale store](second-store-move-links-stale-copy.md)
- [A request without time reported a healthy approver as unavailable](short-request-blames-healthy-approver.md)
- [A shutdown after a pause dropped its answers](shutdown-after-pause-drops-answers.md)
- [A shutdown filled the audit spool with rejections](shutdown-fills-audit-spool.md)
- [A slow audit log grows the spool without a bound](slow-audit-log-grows-spool.md)
- ["A slow leaf" killed a healthy signer on a full disk](slow-leaf-block-kills-signer-on-full-disk.md)
- [A snapshot from before a crash lifts a freeze](snapshot-before-crash-lifts-freeze.md)
- [A snapshot from before the first record lifts a freeze](snapshot-before-first-record-lifts-freeze.md)
- [A snapshot of a stopping signer skips the comparison of its settings](snapshot-during-shutdown-skips-comparison.md)
- [A snapshot of another execution lifts a saved freeze](snapshot-of-other-execution-lifts-freeze.md)
- [A node spliced a channel's balance into a channel to itself](splice-into-own-channel-bypasses-limits.md)
- [A splice-out lets the wallet fund a node's channel to itself](splice-out-offsets-funding-limit.md)
- [The audit spool has no reserve after a start on a full disk](spool-keeps-no-reserve-after-full-start.md)
- [A stolen TLS key survived the runbook](stolen-signer-key-survives-runbook.md)
- [`process stop` leaves a node running after its parent directory was replaced](stop-misses-node-of-renamed-parent.md)
- [A stray line makes a failed reload ignore the list before it](stray-line-blocks-multiline-list.md)
- [A failed reload that swaps two trees' names leaves a client the old key](swapped-tree-names-keep-access.md)
- [A line of `existing_channels_file` that matched nothing lifted the channel's limit](unmatched-line-lifts-channel-limit.md)
- [A snapshot lifts a freeze that no witness has recorded for its replica](unrecorded-freeze-is-lifted.md)
- [An unrelated file blocked a revocation](unrelated-toml-blocks-revocation.md)
- [A commitment that was never sent blocked every cooperative close](unsent-commitment-blocks-close.md)
- [A witness's restart hides a later freeze from a restored signer](witness-restart-hides-later-freeze.md)
- [Restarted witnesses forget the freeze of a stopped signer](witnesses-forget-freeze-of-stopped-signer.md)
