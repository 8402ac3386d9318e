# Sessions for a dead replica's nonces block those of its sibling

**Found by** a model.

**Scripts** `dead_replica_blocks_reservations_of_sibling`.

**Symptom** A replica dies with 12,000 reservations, whose sessions then arrive at 2,000/s. Of 300 concurrent sessions with nonces at its healthy sibling,
44 ended as `outcome_unknown` in the script, where the failing sessions have a timeout of 2 s. With 5 s, 231 did in each of two runs, and with 500 ms none. All used debug builds.

**Cause** Not traced. The dependence on the timeout suggests that the waiting sessions exhaust a limit which both replicas share.

**Fix** A session no longer checks its nonce. Its attempt fails at once if the holder is disconnected, and it then waits in a fetch, without a slot.

**Tests** The scenario, which uses 5 s.
