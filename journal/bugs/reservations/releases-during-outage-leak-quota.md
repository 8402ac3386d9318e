# Confirmed releases leaked a signer's quota

**Found by** a model tester (histories and nonces).

**Scripts** releases_during_outage_leak_quota, confirmed_release_leaks_quota, killed_parents_leak_quota

**Symptom** A signer kept 21,696 of 120,000 reservations that were released during its outage. It kept all if the coordinator or a group restarted
before the link returned.

**Cause** Only the signer's direct parent kept an undelivered cancellation, in memory, and that queue held fewer than the default quota.

**Fix** In three parts.

1. The queue holds 524,288, of which cancellations of families take at most 65,536. It holds no copies.
2. Confirmation is end to end. A parent keeps a cancellation until its child answers a later *cancellation query* with lost, which a group does once all
   replicas of its children have. A restarted group gets the unconfirmed cancellations again. The query is an ordinary one for a nonce that nobody holds,
   so devices and earlier releases answer it correctly, and a group's reply has a signer's format and values.
3. The write that releases an ID, records a query's loss or records a failed session with a reserved nonce also appends an entry to a log in the store. Every coordinator
   scans the log each second, repeats the cancellations of the IDs that the store shows as ended, and writes a checkpoint after their confirmation.
   It takes an entry only at the second scan that finds it. The first version did not, and could skip a concurrent write that became visible later.

Rejected:

- A child cannot list its reservations for the store to check, because it knows only hashes of their IDs, and a restarted group does not know whose they are.
- Scanning for ended records at each start reads every reservation, and retention may have deleted them.
- Withholding the answer until every holder confirms would block a channel's reconnection during the very outage that causes it.
- One key per cancellation, deleted on confirmation, would be simpler than a log. But the stores delete only below the retention horizon.
- Logging only the cancellations that stay unconfirmed for a while loses the latest ones in every crash.
- Letting a restarted group discard all that its earlier run had reserved would destroy live reservations whenever a copy of a machine is mistaken for a restart.

Not covered: a signed session logs nothing, since it leaves no parts. If its ID also has a nonce that a crashed coordinator never recorded, and a second
restart loses that cancellation, a query or release of the ID frees it. The same holds for the release of an expired ID, which writes nothing. A group of 8f30687
confirms what it has only received.

**Cost** No sync before an answer. A batch of releases adds one record to its write, and a second one a few seconds later, in a write of its own. Without
retention both stay. Each logged cancellation is sent at least twice. A link with cancellations carries up to 10 more queries per second. An unreachable
replica takes up to about 26 MiB (calculated) instead of 12, and now at each of its ancestors. Each pass scans at most one page per coordinator run that has logged, besides the new entries.

**Tests** The three scenarios, `received_cancellation_is_repeated_only_to_another_process`, `entries_expire_only_with_the_checkpoint_that_precedes_them`,
`only_an_id_that_can_never_sign_has_ended`, and `restarted_group_receives_its_undelivered_cancellations` in the simulator.
