# A restore blocked spliced channels, and revived revoked commitments

**Found by** a model tester.

**Symptom** Without `repeated_erasures`, a spliced channel's calls failed. With it, the store served revoked commitments.

**Cause** An abandoned session was repeated before its erasure, and its result was withheld. No call repeated erasures.

**Fix** An abandoned session is only released and erased, since a release ends a claimed reservation. The new call `repeat_erasures` erases every listed session
that has a channel's tag and that no record uses. Sessions that are too old to be listed come from a few long-lived IDs that each record keeps.

**Rejected** A log of all erased IDs grows by 2,000 per second. Repeating erasures in the background tells the operator neither when they are done nor that a
permission is missing.

**Cost** The call reads the tree's whole history. It misses the sessions that ceed05a4 has erased, and with retention some of a backup that is older than a
third of `retention_s`. The second script now makes the call.

**Tests** `test_restore_blocks_spliced_channel`, `test_restore_keeps_revoked_commitments`, `session_of_an_idle_period_outlasts_many_later_ones`
