# A damaged last commit passes as a torn tail

**Found by** a model, while fixing `known_5_damaged_synced_log_passes_as_torn_tail` (area stores).

**Scripts** `damaged_last_commit_passes_as_torn_tail`.

**Symptom** After a power loss and one changed byte in the last acknowledged commit, the coordinator starts without that record,
and signs its ID again.

**Cause** The synced watermark can be 1 s old, and no later commit or bookmark shows that the commit was complete.

**Fix** An answer [waits for its bookmark](../../store-answer-after-bookmark.md). The position is a later commit, so an answered record is
never in the last one, and the bookmark refuses a log that lacks both.

**Cost** See that entry.

**Tests** The script's scenario.
