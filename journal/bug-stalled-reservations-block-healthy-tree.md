# Reservations that wait for a dead leaf block those of healthy trees

**Found by** a model tester (reserved nonces), in the [bound on a link's requests](bug-query-burst-consumes-other-reservations.md). `8f30687` does not have it.

**Scripts:** stalled_reservations_block_healthy_tree.

**Symptom.** While over 5,120 reservations wait for a dead leaf, those of a healthy tree that shares another child answer `outcome_unknown`, and name that child as `late`.

**Cause.** A round that waits for one link counts against the bound of every child.

**Open.** The [fix for checks](bug-stalled-checks-block-healthy-tree.md) does not carry over, by reading: these rounds are unsent, so without a count they could all reach a link
together, and a full link loses reserved nonces. They should wait before they take a slot. That was not built. The bound stays, since the loss that it prevents is worse.

**Tests.** The scenario, which is expected to fail.
