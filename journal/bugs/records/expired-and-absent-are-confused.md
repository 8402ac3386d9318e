# Retention keeps a consumed reservation, and a closed ID's insertion is retried forever

**Found by** a model tester.

**Symptom** After a crash between a session's answer and its clean-up, the reservation is never deleted. The insertion of a closed ID never ends.

**Cause** One optional value encodes absent, expired and unreadable, and every error of an insertion is retried.

**Open** No fix was tried. A result with one variant per state would make each user decide.

**Test** `test_retention_keeps_consumed_reservation`, `test_closed_id_insertion_is_retried_forever`. Each is an expected failure.
