# A second "A full disk" linked a stale store

**Found by** a model tester (the fixes to the runbook) by reading, and reproduced by another (operator's tools).

**Scripts** `moving_restored_store_deletes_it`.

**Symptom** After "A lost store", the block stopped at the earlier copy on the large volume, with the coordinator down. An operator
who continued with the next command, as the runbook advised, deleted the current store and linked that copy. Without a store in
place, the block linked it unasked.

**Cause** It took any `large-volume/store` for the result of the current run.

**Fix** An earlier copy is renamed and kept. The link is made only while `moved-store` shows that this run has just copied the
store, and the coordinator starts only on that link.

**Cost** The operator deletes the older copy.

**Tests** The scenario, and `runbook::second_move_of_a_store_does_not_link_the_first_copy`.
