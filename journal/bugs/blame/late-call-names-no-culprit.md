# A session whose leaf returned too late named nobody

**Found by** a model tester, in the area of links.

**Scripts** `late_call_names_no_culprit`.

**Symptom** About 20 sessions per restart of a leaf answered `outcome_unknown` without a culprit.

**Cause** A session forgot what it had waited for once it got a slot, and its round was too short to name a child.

**Fix** A session that has waited for over half of its time keeps that child, which outranks the lateness that its short round
finds.

**Cost** None measured.

**Tests** `recovery::distant_tree_names_its_stalled_leaf_and_then_signs_again`.
