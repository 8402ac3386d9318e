# Bugs: records

Rollbacks, failovers, erasure and retention. Many entries concern bookmarks, which [store witnesses](../../store-witnesses.md) have replaced.

| Recurring cause | Examples |
|---|---|
| An answer preceded its evidence outside the store | [a copy](copy-without-last-answer-is-accepted.md), [a standby](peer-serves-lagging-standby.md), [a disk snapshot](disk-snapshot-undoes-answer-without-children.md) |
| A store was admitted without the replicas that had confirmed its writes | [a lost replica](lost-holder-admits-old-store.md), [unreachable children](known-1-old-store-while-children-are-unreachable.md) |
| A store changed without being checked again | [a stale majority](known-3-running-member-accepts-stale-majority.md), [a restore](postgres-restore-in-running-server.md), [a resumed process](resumed-coordinator-serves-old-store.md) |
| Evidence was lost with the key that authenticated it | [a new key](new-audit-key-accepts-old-store.md), [an unknown one](unknown-audit-key-admits-old-store.md) |
| Retention trusted the system time | [the first start](retention-trusts-clock-of-first-start.md), [a clock behind](clock-behind-horizon-accepts-older-store.md), [a release](release-confirms-wrong-clock.md) |

## Index

- [An answer left before its bookmark](answer-precedes-failover-bookmark.md)
- [A backup between two commits that were confirmed together loses an answered session](backup-between-commits-loses-session.md)
- [A backup read a directory that was not in use](backup-reads-stale-directory.md)
- [A blocked bookmark file leaves the coordinator ready](blocked-bookmark-file-stays-ready.md)
- [A cascading standby becomes a second primary](cascading-standby-is-second-primary.md)
- [A clock that was behind advanced expiry](clock-behind-advances-expiry.md)
- [A clock behind the horizon admits an older store](clock-behind-horizon-accepts-older-store.md)
- [A clone's write intent was acknowledged on its fork](clone-intent-is-acknowledged-on-its-fork.md)
- [A copy without the last answers is accepted](copy-without-last-answer-is-accepted.md)
- [An early start-up time excused an older copy](corrected-clock-accepts-older-store.md)
- [A cutoff at the present lets an ID sign twice, and serves an erased result](cutoff-reopens-recorded-ids.md)
- [A damaged bookmark file was reported as lost records](damaged-bookmark-file-refuses-intact-store.md)
- [A damaged last commit passes as a torn tail](damaged-last-commit-passes-as-torn-tail.md)
- [Dead links delay a recorded answer](dead-links-delay-recorded-answer.md)
- [Deleting the staging directory blocks the repeat of a restore](deleted-staging-directory-blocks-restore.md)
- [With only devices, an answer waits for no bookmark](devices-alone-confirm-failover-answer.md)
- [A disk snapshot undoes an answer that no child knew of](disk-snapshot-undoes-answer-without-children.md)
- [A dumped position covers later records](dumped-position-covers-later-record.md)
- [A store that was recovered with an earlier audit key was refused later](earlier-audit-key-refuses-recovered-store.md)
- [A failover undid an erasure that no child knew of](erasure-without-children-is-lost.md)
- [Retention keeps a consumed reservation, and a closed ID's insertion is retried forever](expired-and-absent-are-confused.md)
- [An expired bookmark blocked a full member's lookups](expired-bookmark-blocks-full-member.md)
- [An expired certificate blocked a backup](expired-certificate-blocks-backup.md)
- [A repeat returned a result that a lookup called expired](expired-session-is-served-by-repeat.md)
- [A failed reload hid the records of a removed tree](failed-reload-hides-records-of-removed-tree.md)
- [The first record after a restart passes as covered](first-record-after-restart-passes-as-covered.md)
- [A full disk returns a record that no child holds](full-disk-returns-record-that-no-child-holds.md)
- [A full primary answers without a bookmark](full-primary-answers-without-bookmark.md)
- [An increment of an old store was empty](increment-of-old-store-is-empty.md)
- [A repeat returned a result that a lookup called erased](interrupted-erasure-serves-result.md)
- [Half a restore into PostgreSQL passed as a store](interrupted-postgres-restore-is-accepted.md)
- [An interrupted restore or creation cannot be repeated](interrupted-restore-cannot-be-repeated.md)
- [A machine snapshot passed without the children's evidence](known-1-old-store-while-children-are-unreachable.md)
- [A later standby became a second primary](known-2-later-standby-is-second-primary.md)
- [Expiry changed a final state](known-23-expiry-changes-final-state.md)
- [A running member accepted a stale majority](known-3-running-member-accepts-stale-majority.md)
- [Damage to a synced commit passed as a torn tail](known-5-damaged-synced-log-passes-as-torn-tail.md)
- [Retention started from a clock that had jumped](known-7-retention-starts-with-clock-ahead.md)
- [A late bookmark missed a failover](late-bookmark-misses-failover.md)
- [A long-absent replica gets a recovered store refused](long-absent-replica-refuses-recovered-store.md)
- [The loss of a bookmark's only holder admits an older store](lost-holder-admits-old-store.md)
- [A migration from a stopped member lost records](migration-from-stopped-member-loses-records.md)
- [A migration with retention closed the earlier IDs](migration-with-retention-closes-ids.md)
- [A new audit key made an older store usable](new-audit-key-accepts-old-store.md)
- [A new audit key made a restored backup usable](new-audit-key-accepts-restored-backup.md)
- [The ninth replica lacks the bookmark](ninth-replica-lacks-bookmark.md)
- [A stale replica made `store recover` void less](older-absent-replica-refuses-recovered-store.md)
- [An older store signed an expired ID](older-store-signs-expired-id.md)
- [A coordinator forgot bookmarks when its server changed](own-position-hides-older-bookmark.md)
- [A peer served a standby that lacked the last answer](peer-serves-lagging-standby.md)
- [A peer withholds the last records of a crashed coordinator](peer-withholds-last-records-of-crashed-writer.md)
- [A PostgreSQL restart destroyed reserved nonces](postgres-restart-blames-healthy-subtree.md)
- [A restore into the running server went unnoticed](postgres-restore-in-running-server.md)
- [A quorum read missed a gap in a log](quorum-read-misses-log-gap.md)
- [A read-only coordinator answers between two collections](read-only-coordinator-answers-between-collections.md)
- [A read-only coordinator has old bookmarks of its peers](read-only-coordinator-has-old-bookmarks.md)
- [A record that a repeat confirmed had no bookmark](record-after-failed-sync-has-no-bookmark.md)
- [A recovery after a partial snapshot forgot the horizon](recover-after-partial-snapshot-forgets-horizon.md)
- [A recovered fork returned a second nonce or signature](recovered-fork-returns-second-value.md)
- [A recovery stored a second value for an expired key](recovery-replays-expired-insert.md)
- [A recovery trusted witnesses that had never seen the lost IDs](recovery-trusts-witnesses-without-earlier-ids.md)
- [A refused restore accepted a promotion](refused-restore-accepts-promotion.md)
- [A release let a wrong system time advance the horizon](release-confirms-wrong-clock.md)
- [Removing the last holders of bookmarks stops a tree of devices](removed-holders-stop-devices.md)
- [A request for another key of a removed tree gets the recorded signature](removed-tree-answers-other-request.md)
- [A reopened store skipped the bookmarks](reopened-store-skips-bookmarks.md)
- [A repeat waited behind a stalled call, although its session was recorded](repeat-misses-recorded-session.md)
- [A repeat for a removed tree is rejected](repeat-of-unconfigured-tree-is-rejected.md)
- [A repeated recovery closed every ID of a complete store](repeated-recovery-closes-all-ids.md)
- [A repeated recovery ignored its options](repeated-recovery-ignores-options.md)
- [A repeat answered `failed` for a recorded reservation](repeated-reservation-fails-on-follower.md)
- [`--replace-witnesses` overlooked witnesses with their successors' names](replaced-witnesses-with-same-names.md)
- [A replica without the bookmark admits an older store](replica-without-bookmark-admits-old-store.md)
- [One replica per child ended the collection](restarted-replica-ends-bookmark-collection.md)
- [A restore kept the records of an earlier drill](restore-keeps-records-of-earlier-drill.md)
- [A resumed coordinator hid its own later bookmark](resumed-coordinator-hides-own-bookmark.md)
- [A resumed coordinator serves its old store](resumed-coordinator-serves-old-store.md)
- [Retention fell ever further behind channel updates](retention-falls-behind-channel-updates.md)
- [Retention trusts the clock of a store's first start](retention-trusts-clock-of-first-start.md)
- [Retention trusts the clock of the previous start](retention-trusts-clock-of-previous-start.md)
- [A reused `--id-prefix` let an ID sign twice](reused-prefix-signs-id-twice.md)
- [A reused process ID refuses a correct promotion](reused-sender-pid-refuses-promotion.md)
- [Row-level security hid records](row-security-hides-records.md)
- [Two clock errors of 3 s expired everything](second-clock-step-expires-new-ids.md)
- [A second PostgreSQL primary goes unnoticed](second-primary-goes-unnoticed.md)
- [Sessions were confirmed into a deleted log](signs-after-store-is-deleted.md)
- [One PostgreSQL table was checked, and another used](size-probe-skips-bookmark-check.md)
- [An erasure with a slow read erases a later session](slow-read-erases-later-session.md)
- [A sweep deleted a reservation at the moment that it ended](sweep-deletes-reservation-as-it-ends.md)
- [After a takeover, the audit logs do not join](takeover-breaks-audit-join.md)
- [An unknown audit key admits an old store](unknown-audit-key-admits-old-store.md)
- [An upgrade accepted an older copy of the store](upgrade-accepts-older-copy.md)
- [A slow upgrade refused an intact store](upgrade-with-retention-refuses-store.md)
- [A damaged or replaced witness could accept an older copy](witnesses-outlast-their-evidence.md)
