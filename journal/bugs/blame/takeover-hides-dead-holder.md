# Repeats named no culprit after a takeover had started, although a holder was dead

**Found by** a model tester (reservations).

**Scripts** None is kept, since the tester's had to kill a coordinator within 250 ms. The simulator shows it.

**Symptom** A coordinator was killed after its attempt, and a holder was dead. After 8 s, the repeats on a peer had no culprit and blamed a healthy store.

**Cause** A takeover's check outlives its call, so the next repeat starts its own run just before its deadline, with the culprit of the preceding run. It had no time for a check,
and then cleared that culprit twice: when it found the claim, and when it started the next generation.

**Fix** Both steps share the node that the run has found, and otherwise keep the inherited one. A run that follows another's claim after a successful check still clears it.

**Cost** None was measured.

**Tests** `every_repeat_names_a_dead_holder_during_a_takeover`
