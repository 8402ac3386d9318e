# A sibling's refusals made a stalled child look overloaded

**Found by** a model tester (reservations).

**Scripts** `sibling_refusals_hide_stall`.

**Symptom** One signer refused 100 reservations/s for its full quota, while its sibling was paused. Of 900 reservations in another tree with the paused signer, about 540
answered `overloaded` without a culprit.

**Cause** A regression of [answering every refusal](../reservations/refused-reservations-are-late.md). A refusal counted as a delivery of every child of its round, also of one that answered nothing.

**Fix** A refusal still sizes the window of every child. It ends a stall only for a child that has itself issued or refused a reservation since the round began, even for an earlier round that had ended.

Rejected: any frame as that evidence, since a group with a paused leaf answers heartbeats. Counting only a child's own answers would shrink the window of the slower one, which
answers cancelled rounds with blank reports.

**Cost** None known.

**Tests** The scenario. The simulator's `child_whose_refusals_arrive_second_is_not_late` covers the other direction.
