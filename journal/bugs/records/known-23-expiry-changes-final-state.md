# Expiry changed a final state

**Found by** a model tester (durability and the core).

**Scripts** known_23_expiry_changes_final_state, expiry_records_tree_name_as_culprit

**Symptom** While retention deleted it, a consumed reservation answered `released` or `lost`, and a session recorded the tree's name as its
culprit.

**Cause** Calls learned how a finished reservation had ended by inserting a consumption, which succeeds once both records are deleted.

**Fix** They read it, and take its absence for the deletion. A query or release answers `released` or `lost` only if the reservation still
exists afterwards. Reading also lets these calls work with full disks.

**Cost** One more read for each such answer, and one write fewer for a finished reservation.

**Tests** Both scenarios.
