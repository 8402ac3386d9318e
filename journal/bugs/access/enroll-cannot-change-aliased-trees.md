# `enroll` could not change trees with equal children

**Found by** a model tester (operator's tools).

**Scripts** `enroll_cannot_change_aliased_trees`.

**Symptom** Turning counterparties off, or changing the audit key, failed for each tree because the other still differed.

**Cause** It changed one enrollment, and then required all with that key to agree.

**Fix** A repeated enrollment gives its settings to every tree with the same key path, and names them. A new tree must still agree
with the existing ones.

**Cost** None.

**Tests** `ceremony::enrollment_changes_the_settings_of_all_trees_with_one_key`.
