# Reservations that wait for a dead leaf block those of healthy trees

**Found by** a model tester (reserved nonces), in the [bound on a link's requests](query-burst-consumes-other-reservations.md). `8f30687` does not have it.

**Scripts:** stalled_reservations_block_healthy_tree.

**Symptom.** While over 5,120 reservations wait for a dead leaf, those of a healthy tree that shares another child answer `outcome_unknown`, and name that child as `late`.

**Cause.** A round that waits for one link counts against the bound of every child.

**Fix.** As [for checks](stalled-checks-block-healthy-tree.md), a child's bound counts only the rounds that wait for that child, now for reservations and
attempts too. An earlier reading held that the unsent rounds could then reach a link together. They cannot: such a round ends when the link opens,
and its retry takes a new slot. Rejected: waiting for the link before taking a slot, which misses a paused child and a leaf below a group.

**Cost.** Each sweep visits the replies of all open rounds. It was not timed.

**Tests.** The scenario.
