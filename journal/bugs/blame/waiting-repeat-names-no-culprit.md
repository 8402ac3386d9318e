# A waiting repeat named nobody

**Found by** a model tester, in the area of client histories.

**Scripts** `waiting_repeat_names_no_culprit`.

**Symptom** A repeat whose deadline preceded that of its running session answered `outcome_unknown` without a culprit, and blamed
the store.

**Cause** A waiting call got culprits only when the running one ended.

**Fix** At its deadline it names the child of its tree that lacks nonces or has owed a reply for longest, with the path that other
rounds have found.

**Cost** None measured.

**Tests** `blame_sharing::repeat_that_ends_before_its_session_names_the_missing_subtree`.
