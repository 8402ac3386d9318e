# A recovery stored a second value for an expired key

**Found by** a model tester (the stores' fixes), as a lead.

**Scripts** None.

**Symptom** After an interrupted snapshot, `store recover` left an expired key with the value of an insert that had lost to the first one.

**Cause** The snapshot had deleted the key. The recovery replayed the rest of the member's log, and only then stored the snapshot's horizon.

**Fix** It stores that horizon first.

**Cost** A record that was only in that rest of the log, and whose ID is below that horizon, is lost even if it would never have expired. Its ID answers `expired`.

**Tests** `recovery_replays_no_insert_of_a_key_that_an_interrupted_snapshot_has_deleted`.
