# A backup during or after a long snapshot lost confirmed sessions

**Found by** a model tester.

**Symptom** The recovery of such a backup discarded 4,000 to 8,000 sessions that were answered up to two minutes before it.

**Cause** A leader deleted no [write intent](../../store-write-intents.md) while it sent a snapshot. Beyond 16,384 stored ones, a coordinator no longer acknowledged its new ones.
It then deleted the backlog in the order of random keys, and with it the acknowledgements of the remaining intents.

**Fix** A coordinator acknowledges each of its confirmed intents, without a limit. A key starts with the confirmed position that its writer knew, so an acknowledgement has a higher key than
its intent, and a deletion takes the lowest keys of one scan. The set of intents to delete is gone from memory. Intents are also deleted during a snapshot, whose replay does not depend on them.
`store recover` prints how many records it has discarded, and the age of the oldest.

**Rejected** Numbering each process's intents, with "all up to N are confirmed": a clone repeats the numbers, and a failed insertion can land later. Deleting from a queue in memory:
a restart or another coordinator loses its order. Deleting during snapshots alone: any other failure of deletions brings the bug back.

**Cost** A scan and a read of 512 intents before each deletion, and one deletion per 512 insertions instead of 1,024. The effect on the rate was not measured. The format is unchanged.
A coordinator of `ceed05a4` still deletes in random order, so the fix is complete once all are upgraded.

**Tests** `recovery_keeps_confirmed_records_during_and_after_a_backlog_of_intents` replaces the scripts `test_backup_during_snapshot_loses_old_sessions.py` and
`test_backup_after_snapshot_loses_old_sessions.py`, which took 200 s each and depended on timing.
