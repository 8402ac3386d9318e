# A migration with retention closed the earlier IDs

**Symptom** With `retention_s`, the recovery of a backup reported a loss although no client had called since.

**Cause** The retention clock commits every second, and any later commit counted as lost.

**Fix** A witness also keeps the position of the latest state that has given a client a record or an expiry, and an answer waits until a quorum has it. It travels with the proposal, so only the first lookup
after a commit of retention needs another round trip. A confirmed copy at or after that position is complete. Pausing the clock was rejected, since records must expire without calls.

**Tests** `test_migration_with_retention_closes_ids` and `later_commits_of_retention_are_a_loss_only_if_a_client_has_seen_them`. The simulator finds a recovery that ignores the position.
