# A damaged last commit passes as a torn tail

**Found by** a model, while fixing `known_5_damaged_synced_log_passes_as_torn_tail` (area stores).

**Scripts** `damaged_last_commit_passes_as_torn_tail`.

**Symptom** After a power loss and one changed byte in the last acknowledged commit, the coordinator starts without that record,
and signs its ID again.

**Cause** The synced watermark can be 1 s old, and no later commit or bookmark shows that the commit was complete.

**Fix** Open. Damage is detected once an intact commit follows it. The last commit would need a second durable write before its
answer, which was not tried.

**Tests** `tests/scenarios/records/test_damaged_last_commit_passes_as_torn_tail.py` is expected to fail.
