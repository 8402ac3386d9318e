# Damage to a synced commit passed as a torn tail

**Found by** a model tester, durability.

**Scripts**: `known_5_damaged_synced_log_passes_as_torn_tail`.

**Symptom**: After a power loss and one damaged bit, start-up dropped about ten acknowledged commits, and an ID got a second
signature.

**Cause**: The only evidence was the watermark, which is synced once a second.

**Fix**: Start-up searches the whole log for records with a valid checksum, also after a damaged length. A commit starts only
after the previous one's sync, so commit N proves that N - 1 was synced.

Rejected: syncing the watermark with each commit, which doubles its latency. Wrong guess: the write counter ends each batch. The
commit number does, which the test showed.

**Cost**: One more pass over the log at start-up. Damage that reaches from a commit of the last second to the end of the log still
looks like a torn write, and only bookmarks expose it.

**Tests**: `damage_before_a_later_commit_stops_start_up_despite_an_old_watermark`.
