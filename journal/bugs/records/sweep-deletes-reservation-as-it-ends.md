# A sweep deleted a reservation at the moment that it ended

**Found by** a model tester.

**Symptom** An old reservation answered `expired` 2 s after its release through another coordinator.

**Cause** The sweep read "no consumption" in one round and "finished" in a later one, which looks like an ID that was released unused.

**Fix** Each round reads every key that an undecided record needs, so a decision has one snapshot. Reading the reservation first would have fixed only this pair. Cost: a sweep reads a record's first keys again in each round, in the same number of operations.

**Test** `test_sweep_deletes_reservation_as_it_ends`, `sweep_decides_from_one_snapshot`
