# A group dropped the cancellation of a reconciliation pass

**Found by** the simulator with `--tables`, in seeds 6895 and 7436.

**Symptom** After two link failures below a group within a second, ended reservations kept their quota until the next periodic pass, 10 minutes later.

**Cause** A group forwards one copy of a cancellation per second, and forgot its copies only at a child's `Relist`. A child sends one `Relist` per `List`. A cancellation that was forwarded
after that one, and lost at the second failure, therefore made the pass's own cancellation look like a copy.

**Fix** A group also forgets its copies whenever it passes on a page with entries.

**Tests** `pass_repeats_a_cancellation_that_a_second_link_failure_has_just_lost` in the simulator.
