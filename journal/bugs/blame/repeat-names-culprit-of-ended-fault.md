# A repeat names the culprit of a fault that has ended

**Found by** a model, from one run of the fault harness (area blame).

**Scripts** `repeat_names_culprit_of_ended_fault`.

**Symptom** A coordinator stops during a session with a reserved nonce, and a repeat waits on another one for the claim to end. A signer's
link is held for the first 2 s. The repeat answers `outcome_unknown` 8 s after the link has recovered, and names that signer as `late`.
In one trial, repeats that started after the recovery named no node.

The harness saw a healthy group named 8 s after the start of the last fault. Its history was not kept, so that may have another cause.

**Cause** Three. The simulator showed the first two, and reading the third. The last two fit the harness's healthy group.

- A trace that found a delay set the call's culprit, and a later one that found none did not clear it.
- The last trace got only the rest of the call's time, down to 50 ms, and so expired at a healthy, distant child.
- A further repeat on the same coordinator named whichever child owed a reply to any other session.

**Fix** A trace that finds no delay clears the culprit, and one that was never sent has no result. A trace gets at least a quarter of the call's time, or 500 ms.
The first one starts at least 50 ms after its attempt: in `burst_waits_for_a_rate_limit`, one that followed within a millisecond named a healthy leaf.
The run that waits shares its finding, also "none", with the present and later repeats of its session, for at most 3 s. An attempt that is answered in the first half
of its call clears the culprit too, since a call that then expires has waited for the store.

The fault harness accepted any `late` path in a session whose coordinator had stopped. It now does so only within 2 s of that outage, or once a takeover may have started.

**Cost** A delay that begins in the last second of a repeat may go unnamed.

**Tests** The scenario, the first three tests of the simulator's `late_culprits`, and the harness's `repeat_that_waits_for_an_interrupted_attempt_names_no_healthy_node`.
