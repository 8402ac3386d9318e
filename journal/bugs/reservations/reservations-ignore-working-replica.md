# Reservations stayed on a replica that could not issue them

**Found by** a model tester (histories).

**Scripts** reservations_ignore_working_replica, reservations_stay_on_replica_without_witness

**Symptom** Every reservation failed while the first replica lacked a child or its witnesses.

**Cause** Only an early, final refusal counted against a replica, and a timeout left no mark.

**Fix** Every failure marks it. From best to worst, the ranks are: no obstacle, a refusal, a timeout, a missed heartbeat and a cordon. Among
equals, the older mark wins. A mark lasts 10 s, and that of a timeout also until the replica is healthy. Rejected: refusing at once, which
fails a call that a single replica could have served a moment later.

**Cost** The call that finds the fault takes half of its timeout.

**Tests** `reservations_move_from_a_replica_that_lacks_a_child`, and both scenarios.
