# A repeat names the culprit of a fault that has ended

**Found by** a model, from one run of the fault harness (area blame).

**Scripts** `repeat_names_culprit_of_ended_fault`.

**Symptom** A coordinator stops during a session with a reserved nonce, and a repeat waits on another one for the claim to end. A signer's
link is held for the first 2 s. The repeat answers `outcome_unknown` 8 s after the link has recovered, and names that signer as `late`.
In one trial, repeats that started after the recovery named no node.

The harness saw a healthy group named 8 s after the start of the last fault. Its history was not kept, so that may have another cause.

**Cause** From reading: a trace that finds a delay sets the call's culprit with `ShareCulprit`. A later trace that finds none
(`Event::Traced(None)` in `claim.rs`) does not clear it.

**Fix** Open, and not attempted. A trace that gets no slot in time also ends with `Traced(None)`, and should not clear the culprit.

**Tests** The scenario, which is expected to fail.
