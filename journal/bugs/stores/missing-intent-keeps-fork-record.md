# A recovered fork without all write intents kept an unconfirmed record

**Found by** a model tester.

**Symptom** An ID got a second signature after the recovery of a fork's partial backup, or of a member that held part of a snapshot.

**Cause** A recovery suspects only the records that a readable intent lists. A damaged block hides intents, and a snapshot's pages bring records whose intents were written after the first page.

**Fix** A backup records that it lacks intents. Its recovery is refused before any change, unless the backup was confirmed or its links include what a quorum holds. Damage behind the intents no longer makes a backup omit them.
Each page of a snapshot starts with the intents that were written since the previous one. The recovery of its receiver appends a link that no witness has, so that it examines them. A backup refuses such a directory.

**Rejected** Discarding every closed record of such a copy loses more than an earlier backup does. Refusing to recover a partial snapshot was built first, but gives up the only survivor
([an earlier test](../records/recover-after-partial-snapshot-forgets-horizon.md) needs it). Withholding a page until the witnesses confirm it would stop snapshots with them.

**Cost** A snapshot also carries the intents of its duration, which `ceed05a4` merges like any record. That release's own snapshots lack them, and its partial backups do not say whether they do.

**Tests** `copy_without_all_intents_is_recovered_only_if_it_is_no_fork`, `partial_snapshot_has_the_intent_of_a_later_record_and_gets_an_unconfirmed_link`, `test_damaged_intent_keeps_fork_record.py` and
`test_partial_snapshot_keeps_fork_record.py`.
