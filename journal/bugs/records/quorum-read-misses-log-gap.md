# A quorum read missed a gap in a log

**Found by** a model tester, durability.

**Scripts**: `quorum_read_misses_log_gap`.

**Symptom**: A member with a full disk answered `not_found` for a confirmed ID.

**Cause**: Another member had old records and a current log. It offered that disk, although the entries in between were purged.

**Fix**: A disk answers a quorum read only if its log continues its applied position. Start-up makes the same check, now also for
a log that is purged completely.

**Cost**: None.

**Tests**: `old_records_with_a_current_log_answer_no_quorum_read`.
