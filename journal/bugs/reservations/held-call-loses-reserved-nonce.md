# An attempt with too little time lost its nonce

**Found by** a model tester (clients and histories).

**Scripts** held_call_loses_reserved_nonce, paused_coordinator_blames_healthy_child

**Symptom** A call that the client had held, or that a paused coordinator sent late, was recorded as `nonce_lost` with a healthy node as
`late`.

**Cause** The attempt had the rest of the call's time, however short. If its round named nobody, the coordinator named the first child.

**Fix** The attempt has its own timeout, and runs on after its call is answered (see [the
design](closed-group-link-consumes-reservations.md)). It is sent only with 4 s left. Otherwise the run checks and claims again. A round
that names nobody is recorded as [`interrupted`](../blame/interruption-names-counterparty.md). A minimum timeout in the client would not have covered a pause.

**Cost** An attempt that never ends is recorded after 8 s instead of 1.8 s. Until then its calls may name only the top-level child.

**Tests** `call_with_any_timeout_leaves_its_session_to_a_repeat`, `attempt_outlives_its_call` and
`attempt_that_reaches_its_own_timeout_is_recorded_with_the_late_leaf`, which replaces the test of a recorded loss at the deadline of the
call.
