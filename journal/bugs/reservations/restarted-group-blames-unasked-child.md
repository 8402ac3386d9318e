# A restarted group named a child that it had not asked

**Found by** a model tester.

**Scripts** restarted_group_blames_unasked_child

**Symptom** Sessions named a healthy sibling of the faulty child as `late`.

**Cause** A fetch without an entry asks one child first, but marked the reply of every child as pending, and the last one won the tie.

**Fix** The reply of a child that was not asked has its own state, which no blame considers.

**Rejected** Asking all children at once, which multiplies the fetches after a loss of all parts.

**Cost** None.

**Tests** The scenario.
