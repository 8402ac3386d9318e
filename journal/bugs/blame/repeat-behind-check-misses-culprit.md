# A repeat that waits behind a check names a healthy node, or none

**Found by** a model tester (core).

**Scripts** `repeat_behind_check_misses_culprit`.

**Symptom** A session's check waits for a signer that cannot reach its witness. A repeat with a shorter timeout on the same coordinator names a healthy,
busy group as `late`, or without other traffic no node.

**Cause** A repeat has no round, and named any child with an unanswered signing request of any session, however recent. Checks did not count.

**Fix** A repeat names the child that its session's oldest attempt or check waits for, if that has lasted for half of the repeat's time. Otherwise it names what that
session's latest failed check or trace has found. Only then does it look at other sessions, and with a reserved nonce only at a child that has a verdict or has delivered nothing for as long.
Rejected: splitting a check into rounds of 1 s to get its whole path, which a slower device would never pass.

**Cost** Behind a check that has not ended, the path may stop at the top-level child. Each step in which a repeat expires takes one pass over the rounds.

**Tests** The scenario, and `repeat_behind_a_check_names_the_child_that_delays_it`.
