# A stall after a pause counted as overload

**Found by** a model tester, in the area of client histories.

**Scripts** `stall_rejects_calls_after_pause`.

**Symptom** About 200 calls were rejected when a leaf stalled just after a pause of the coordinator.

**Cause** A stage counted as delivering for twice its latest latency, which included the pause.

**Fix** A call's wait counts only up to the stage's latest delivery, and a stall is left out of the latency by which the next one
is recognized. Neither needs to detect a pause, so they cover partitions too. Using that latency for the window's rate as well was
tried, and inflated the first windows of a distant stage.

**Cost** A rejection waits for the stage's next delivery.

**Tests** `recovery::stall_that_follows_another_rejects_nothing`, and `replies_that_a_stall_delayed_do_not_hide_the_next_stall`.
