# An interrupted attempt appeared to blame the counterparty

**Found by** a model tester, as a lead.

**Scripts** None.

**Symptom** Not reproduced. By the code, a failed attempt with a reserved nonce whose round names nobody was recorded with the reason `interrupted`
and an empty path, and the manual described that answer. 50 simulated pauses of 20 s, at different steps and loads, lost no nonce, because
such a round now gets the pause back. The fallback remains for a round that expires anyway, or whose result is invalid without an invalid part.

**Cause** The [earlier fix](../reservations/held-call-loses-reserved-nonce.md) used an empty path for the coordinator. The schema and the Python client of 8f30687
define it as the counterparty, whatever the reason, so a program for that release could blame its peer.

**Fix** The path names the first child of the tree. Its part is spent like all others, and `interrupted` has always named a node that is not at fault.
The special cases in the error's text and in the fault checker are gone.

No culprit at all would break a program that reads the first one, which every failure of 8f30687 has. A reserved name would not be a node of the tree.

**Cost** The error no longer tells a paused coordinator from a stopped one.

**Tests** `failed_attempt_without_a_culprit_names_the_first_child_as_interrupted` reaches the fallback. The fault checker, like the simulator's, now rejects every empty path of a failure
(`interruption_needs_a_stop_or_long_pause_of_a_coordinator`).
