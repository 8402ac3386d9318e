# Checks that waited for a dead leaf blocked healthy trees

**Found by** a model tester (reserved nonces), in the first version of the [check before a claim](closed-group-link-consumes-reservations.md).

**Scripts:** stalled_checks_block_healthy_tree.

**Symptom.** With over 3,072 such checks, sessions with reserved nonces answered `outcome_unknown` in a tree that shared only a healthy child.

**Cause.** A check counted against the bound of every child, also of those that had answered.

**Fix.** A child's bound counts only the queries that it has not answered.

**Cost.** Each sweep counts the open queries. It was not timed.

**Tests.** The scenario.
