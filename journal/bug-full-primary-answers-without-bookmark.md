# A full primary answers without a bookmark

**Found by** a model, while fixing the related bug (area records).

**Scripts** `full_primary_answers_without_bookmark`.

**Symptom** With `failover_is_fenced`, the primary stores a record and then rejects positions, as a full disk does. A lagging standby
that lacks only that record is accepted, and signs the ID for another message.

**Cause** After a failed position write, the gate returns a result if the server still reads, so that lookups work on a full disk.

**Fix** Open. It remains of [the wait for a bookmark](bug-answer-precedes-failover-bookmark.md). Failing those operations would fail
every lookup on a full disk. The scenario raises `disk_full` from an SQL trigger; a real full disk was not tried.

**Tests** `tests/scenarios/records/test_full_primary_answers_without_bookmark.py` is expected to fail.
