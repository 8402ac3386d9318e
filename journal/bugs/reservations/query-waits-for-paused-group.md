# A query waits for a paused replica of a group

**Found by** a scenario, at first only in some runs.

**Scripts** `group_fault_loses_reservations`.

**Symptom** While the issuing replica of a group is paused, queries answer `unknown`, although its sibling signs with the same reservations.

**Cause** A query asks only the likely holder, and waited for it until the deadline. That left no time for the fetch, which asks the sibling.

**Fix** A query does not wait for a silent replica if another replica of that child is not silent.

**Cost** The reservations of a signer's paused replica are `unknown` after `heartbeat_timeout_ms` if it has a sibling, instead of at the call's deadline.

**Tests** The scenario, which now queries at the start of the fault, and `sibling_answers_a_query_for_a_stopped_or_silent_group` in the simulator.
