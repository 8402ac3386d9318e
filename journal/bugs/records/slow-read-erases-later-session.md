# An erasure with a slow read erases a later session

**Found by** a model, while working on [an erasure that the network delays](../clients/delayed-erasure-erases-later-session.md) (area stores).

**Scripts** None.

**Symptom** An erasure's read stalls, and the call answers `outcome_unknown`. The ID is then signed, perhaps after a repeat has answered `not_found`. The read
completes, and the confirmed session is erased.

**Cause** A task outlives its call, and the erasure applied to whichever record its read found.

**Fix** An erasure starts to write only if its read has returned within the call's timeout. Its writes may take any time, since a key never gets a second record.

The other writes that outlive their calls are already bound to what the call saw. Insertions are conditional, and a release records even an unknown ID.
A reservation shrinks only after it has ended, and the horizon refuses the keys that a sweep deletes.

**Cost** An erasure whose read takes over 80% of its timeout may have no effect, where it used to complete in the background. Its caller must repeat it, as before.

**Tests** `erasure_whose_read_outlasts_its_call_keeps_a_later_session` in the simulator.
