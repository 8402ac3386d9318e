# A repeat raced the running attempt

**Found by** a model tester (histories and nonces).

**Scripts** repeat_interrupts_running_claim, resumed_claim_overwrites_repeat, client_failover_loses_reserved_nonce

**Symptom** After a short pause, a library's failover ended as `nonce_lost`. A repeat with a short timeout failed a healthy session.

**Cause** The repeat sent its own attempt after 250 ms, so two runs consumed different parts. It also recorded a failure at its own
deadline.

**Fix** A claim states its attempt's timeout, in four bytes that were zero. Another run only polls the session's record for that long, and
counts only the time between successful reads. It then checks the nonce, and competes for the next generation of the claim, which is a
further write-once record, so that one of several repeats sends. A coordinator without peers takes over at once. Rejected: a wall-clock
deadline in the record, which would depend on synchronized clocks.

**Cost** After one of several coordinators crashes, its claimed sessions answer `outcome_unknown` for 8 s or more from the first repeat. A
coordinator of the previous release still races, until it is upgraded.

**Tests** `repeats_wait_for_a_coordinator_that_pauses_at_any_step` and `one_repeat_takes_over_the_unsent_claim_of_a_crashed_coordinator`.
A seeded run required the first repeat after its faults to be final. For a claim that one of several coordinators left when it stopped, it now
requires that of a second repeat, 10 s later.
