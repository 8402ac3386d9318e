# Bugs: stores

RocksDB, PostgreSQL, Raft and backups.

| Recurring cause | Examples |
|---|---|
| One corrupt block ended an operation on a whole file or store | [a purge](corrupt-block-keeps-erased-signature.md), [a scan](corrupt-key-block-stops-maintenance.md), [a compaction](corrupt-block-fails-unrelated-sessions.md) |
| Service depended on a write that a full disk refuses | [PostgreSQL](full-postgres-disk-rejects-lookups.md), [a reopen](crash-then-full-disk-blocks-lookups.md), [a member](full-member-blocks-healthy-majority.md) |
| Tolerating one kind of damage hid another | [a damaged log](partial-backup-skips-damaged-log.md), [a missing one](partial-backup-skips-missing-log.md) |
| An election's timing misjudged the disk | [slow syncs](slow-syncs-prevent-election.md), [an ended stall](ended-disk-stall-delays-election.md) |
| A wait had no timeout | [a snapshot](blocked-follower-stops-retention.md), [a standby](ready-without-synchronous-standby.md), [an export](export-hangs-on-refused-store.md) |

## Index

- [A coordinator's archive held the key of earlier backups](archive-holds-earlier-backup-key.md)
- [A backup during or after a long snapshot lost confirmed sessions](backlog-of-intents-loses-sessions.md)
- [After an upgrade from ceed05a4, a restore discards confirmed sessions from before the upgrade](backup-after-upgrade-loses-old-sessions.md)
- [A backup called a healthy store corrupt](backup-calls-healthy-store-corrupt.md)
- [Backups failed on ordinary file systems, passphrases and secrets](backup-files-and-passphrases.md)
- [`backup save` succeeds without the records if `config.toml` is absent](backup-without-config-omits-store.md)
- [A follower with a blocked disk stopped retention](blocked-follower-stops-retention.md)
- [`store channels` omits the open channels of a renamed tree](channel-list-omits-renamed-tree.md)
- [`store channels` trusts an older copy of a PostgreSQL store](channel-list-trusts-older-postgres.md)
- [A complete backup counted as a fork](complete-backup-counts-as-fork.md)
- [Too little space for the Raft log's conversion stopped a member](conversion-without-space-stops-member.md)
- [After a corrected clock error, sessions are dated ahead until retention's wait ends](corrected-clock-dates-sessions-ahead.md)
- [A corrupt block stopped nearly all signing](corrupt-block-fails-unrelated-sessions.md)
- [A corrupt block keeps erased signatures on disk](corrupt-block-keeps-erased-signature.md)
- [A corrupt block raised no alert](corrupt-block-raises-no-alert.md)
- [A corrupt block in the first 4 MiB blocks every backup](corrupt-early-value-blocks-every-backup.md)
- [A corrupt first block of keys, or an index, prevents a backup](corrupt-first-key-block-prevents-backup.md)
- [A corrupt index keeps erased signatures on disk](corrupt-index-keeps-erased-signature.md)
- [A corrupt block of keys stops backups and retention](corrupt-key-block-stops-maintenance.md)
- [A corrupt last block of values stops the store](corrupt-last-block-stops-store.md)
- [A corrupt block on the leader hid records on every member](corrupt-leader-block-hides-records.md)
- [A corrupt frame in an older segment of the Raft log sets no metric](corrupt-old-log-segment-is-unreported.md)
- [Lookups failed on a full disk](crash-then-full-disk-blocks-lookups.md)
- [A damaged unique ID stopped purges](damaged-unique-id-stops-purges.md)
- [A disk stall delayed the election after it had ended](ended-disk-stall-delays-election.md)
- [Export and backup hung beside a refused store](export-hangs-on-refused-store.md)
- [A failed background sync stopped purges](failed-background-sync-stops-purge.md)
- [The file limit failed a read of a nearly full store](file-limit-fails-read-of-full-store.md)
- [Each flush stalled the replicated store](flush-stalls-commits.md)
- [A follower's list omitted answered sessions](follower-list-omits-sessions.md)
- [A follower that could not commit stayed ready](follower-without-quorum-stays-ready.md)
- [A full member blocked a healthy majority](full-member-blocks-healthy-majority.md)
- [A full member withholds a committed erasure](full-member-withholds-committed-erasure.md)
- [A full PostgreSQL disk rejected lookups](full-postgres-disk-rejects-lookups.md)
- [An idle member misses a failed compaction](idle-member-misses-failed-compaction.md)
- [A failing incremental backup created a new key](incremental-backup-creates-key.md)
- [An interrupted conversion of the Raft log lost later writes or kept the disk full](interrupted-log-conversion.md)
- [One failed sync stopped a store with a member down](known-26-restart-with-one-member-down.md)
- [Leadership went to a member with an apply backlog](known-28-successor-with-apply-backlog.md)
- [A coordinator aborted near the thread limit](known-29-store-open-aborts-at-thread-limit.md)
- [Servers dropped live peers and kept dead connections](known-30-replication-port-limits.md)
- [Full members withhold confirmed records](lagging-quorum-withholds-confirmed-record.md)
- [A returning member stopped the majority that had the confirmed records](later-term-stops-confirmed-majority.md)
- [Each change of the leader restarts a snapshot](leader-changes-restart-snapshot.md)
- [A member of another store stops healthy members](member-of-another-store-stops-healthy-members.md)
- [A recovered fork without all write intents kept an unconfirmed record](missing-intent-keeps-fork-record.md)
- [A member's start, a backup as root or a small disk blocked a move or revert](move-and-revert-get-stuck.md)
- [`store move` reported success without a store at its destination](move-reports-false-success.md)
- [Two moves to one volume destroyed a store](moves-to-one-volume-destroy-store.md)
- [`store channels` omitted an open channel](open-channel-is-not-listed.md)
- [A partial backup blocks the later ones](partial-backup-blocks-later-backups.md)
- [A partial backup hid a gap in the log or the manifest](partial-backup-skips-damaged-log.md)
- [A partial backup does not notice a missing log](partial-backup-skips-missing-log.md)
- [PostgreSQL's signatures were encrypted under an unsaved key](postgres-encrypts-with-unsaved-key.md)
- [PostgreSQL kept erased signatures in plaintext](postgres-keeps-erased-signature.md)
- [A publication stopped retention](publication-stops-retention.md)
- [A point read of a replaced block crashes the process](read-of-replaced-block-crashes.md)
- [A coordinator stayed ready without its synchronous standby](ready-without-synchronous-standby.md)
- [A coordinator exited while its standby had yet to reconnect](reconnecting-standby-blocks-start.md)
- [A refused start converted an embedded store](refused-start-converts-embedded-store.md)
- [A quorum with current disks did not rejoin](rejoin-waits-for-absent-members.md)
- [A removal left a store without a working majority](remove-counts-member-without-records.md)
- [A repeated release that finds the disk full hides its record](repeated-release-on-full-disk-hides-record.md)
- [A repeated removal reported a failure](repeated-remove-reports-failure.md)
- [A repeated `store revert` ignored its input](repeated-revert-ignores-input.md)
- [A replaced block keeps an erased signature](replaced-block-keeps-erased-signature.md)
- [A replicated store never deleted a write intent](replicated-store-keeps-write-intents.md)
- [`store channels` omits an open channel whose loss has expired](retention-hides-open-channel.md)
- [A returning member stopped the majority that had rejoined without it](returning-member-stops-rejoined-majority.md)
- [`store revert` on one member stopped a healthy majority](revert-fences-healthy-majority.md)
- [`store revert` restores outside the volume if the store's link leads to its root](revert-leaves-linked-volume.md)
- [SIGTERM was ignored during start-up](sigterm-ignored-during-start.md)
- [One coordinator's slow link blocked another's inserts](slow-postgres-link-blocks-other-coordinator.md)
- [Slow syncs prevented every election](slow-syncs-prevent-election.md)
- [Each new table file was written twice](snapshots-rewrite-new-table-files.md)
- [A crash between the parts of an insertion removed sessions from the history](split-insertion-omits-sessions.md)
- [A text file passed for a write-ahead log](text-log-refuses-intact-store.md)
- [A torn manifest tail blocked every start](torn-manifest-tail-blocks-start.md)
- [An undecided horizon failed all lookups of UUIDv7 IDs](undecided-horizon-blocks-lookups.md)
- [A full member answers no lookup after the leader's crash](undecided-position-blocks-full-member.md)
- [A crash during a flush can prevent the backup of a store with a missing table file](unfinished-flush-blocks-partial-backup.md)
- [Replacing two witnesses stopped the other coordinators](witness-change-stops-other-coordinators.md)
- [No store witness was admitted while another was down](witness-change-waits-for-silent-witness.md)
