# A full primary answers without a bookmark

**Found by** a model, while fixing the related bug (area records).

**Scripts** `full_primary_answers_without_bookmark`, `repeat_on_full_primary_has_no_bookmark`, `full_replicated_store_answers_without_bookmark`.

**Symptom** With `failover_is_fenced`, the primary stores a record and then rejects positions, as a full disk does. A lagging standby
that lacks only that record is accepted, and signs the ID for another message.

**Cause** After a failed position write, the gate returns a result if the server still reads, so that lookups work on a full disk.

**Fix** A write whose position fails is no longer answered. The gate remembers the entries that it has written and not covered, and
withholds only those from reads, so lookups of other records keep working. A store that is still ready gets two more positions
first, so one reset connection neither fails an answer nor releases it.

That memory ends with the process, so another coordinator, or a restarted one, still returned such a record. PostgreSQL knows the order itself. A
position's value is now the snapshot of its transaction, and a row has the ID of the transaction that wrote it. While inserts fail, a record
is returned only if it is visible in the snapshot of a position that a known bookmark names. An idle coordinator knows no recent position of its peers, so
the first rejected probe starts a generation, which collects them. Comparing only transaction IDs would accept a slow commit that began before the position,
so only the positions of earlier releases are used that way. A [shrunk reservation](../stores/repeated-release-on-full-disk-hides-record.md) is exempt.

An embedded store had the same bug, with a rollback in place of the failover. The first fix stored the next address of a value in each position. But a
tombstone or another short value has no address, and after a reopen the next address can be below that of a position, so the first new record passed as covered.
Each commit now lists the hashes of its keys, in a ring buffer of 1,024 commits. A record is uncovered if it is listed after the last known position.
The backups' change log has the same keys, but only for 8 days after a backup, and in no order.

A replicated store had it too, once all disks were full: a follower returned a signature that no position followed. Its members keep the same lists. A member
that is not ready asks for them with its read of a quorum's disks, and takes the answer of the disk that has the current value, since only the last leader may have applied it.
If the record is uncovered, it forwards a position, which succeeds while the others commit. A member of release 8f30687 has no lists, so its records count as covered. Searching the
Raft log was rejected: it also has the repeated writes that changed nothing. The first version started a generation after a failed forward, to learn the peers' positions, and
[periodic collections](read-only-coordinator-has-old-bookmarks.md) replaced that.

Withholding all records would keep channels from closing. These designs for all stores were worked out, and none was built:

| Option | Obstacle |
|---|---|
| The position in the record's own commit | It implies the earlier answers only if a coordinator has one write in flight. Erasures are separate calls, and a reader would have to find and publish every issuer's last position. |
| A bookmark that names the record | A key has up to 512 bytes, a payload 64. The record may later be erased or expire, and then refuse an intact store. |
| A list of the written keys in each commit | About 8 bytes per record for good, and a reader must find the lists after every issuer's last position. |
| The server's log position | A promoted standby reaches it again through its own checkpoints. |

**Cost** The calls whose records were committed as the disk filled answer `outcome_unknown` until there is space. A position on PostgreSQL
grows by its snapshot, about 20 bytes and 10 for each concurrent write. A lookup on a full server takes another query, and fails if no child has answered since it
became full.
A list adds 8 bytes per record and about 30 per commit to the write-ahead log. A lookup on a full member reads a quorum twice, and one of a record after its
own last position also commits a position. No time was measured.

**Tests** `full_store_withholds_only_the_record_whose_position_it_rejected`, `blocked_file_or_one_failed_position_only_delays_a_result`,
`position_covers_exactly_the_writes_that_committed_before_it`, and the scenarios, also with a restart and with an idle peer. They raise `disk_full` from an SQL trigger.
The embedded store has `position_covers_only_the_records_that_precede_it_also_after_a_reopen` and `repeat_on_full_embedded_store_has_no_bookmark`.
Its lists have `erasure_on_full_embedded_store_has_no_bookmark`, `position_covers_no_later_write_of_any_kind_also_after_a_reopen` and
`position_covers_its_records_after_the_list_of_recent_commits_wraps_around`.
