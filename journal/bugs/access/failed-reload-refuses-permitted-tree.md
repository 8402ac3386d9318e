# A failed reload refused a tree that both policies permit

**Found by** a model tester (the fixes to reloads, audit logs and the runbook).

**Scripts** `failed_reload_refuses_permitted_tree`.

**Symptom** Sessions recorded `refused` after `policy.trees` changed to another name of the same key, in an invalid file.

**Cause** The lists were intersected by name, but the policy decides by key.

**Fix** The signer intersects them by key. It resolves the new names in the new enrollments, so a renamed tree stays permitted
too.

**Cost** None.

**Tests** `policy::trees_are_intersected_by_key`, and the scenario.
