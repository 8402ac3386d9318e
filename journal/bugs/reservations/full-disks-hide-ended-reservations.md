# Full disks hid ended reservations and completed closes

**Found by** a model tester (core).

**Scripts** full_disks_hide_ended_reservations

**Symptom** With every member's disk full, a query of an ended reservation, a repeated release and the repeat of a completed cooperative close
answered `outcome_unknown`, although their answers were recorded.

**Cause** Each learned its record by trying to insert one. In a replicated store, that takes a log entry even if the key exists.

**Fix** A query or release of a finished reservation reads its consumption, as in [the fix of its expiry](../records/known-23-expiry-changes-final-state.md).
A repeat reads the completion, and inserts one only if there is none.

**Cost** One more read for the repeat that completes a close. Each of the other calls saves a synced write.

**Tests** The scenario.
