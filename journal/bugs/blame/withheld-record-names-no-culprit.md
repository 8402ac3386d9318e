# A withheld record names no culprit

**Found by** a model tester (bookmarks), as a regression of [the rule that a child must hold a bookmark](../records/disk-snapshot-undoes-answer-without-children.md).

**Scripts** `withheld_record_names_no_culprit`.

**Symptom** All children are lost. Repeats of a session with a reserved nonce, and a call that lost them between its signature and its bookmark, answer `outcome_unknown` without a culprit.

**Cause** An unreachable child was named only when the call's own store operation failed. A repeat that waits for an earlier call has none, and a write waits 5 s for a child, which can exceed the deadline.

**Fix** A session that reaches its deadline without a culprit names an unreachable child of its tree, if no child that keeps bookmarks is reachable.

**Cost** None was measured. Such a repeat still waits for its whole timeout.

**Tests** The two scenarios.
