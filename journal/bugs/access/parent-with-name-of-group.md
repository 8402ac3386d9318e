# A group took a parent of its own name for its owner

**Found by** a model, on an earlier branch that did not land. The fix and its test come from there.

**Scripts:** none.

**Symptom.** After a reload added a parent with the group's name, that parent's links were treated as the owner's, so it could not sign but could
cordon. After a reload removed such a parent, it could still sign, and `cordon` did not work.

**Cause.** The group decided at its start whether its own name meant the owner, and always accepted that name.

**Fix.** The access policy classifies each link when it opens and at each reload, and closes one whose role changes. A group's owner must present
that replica's own key. A signer's owner is still any holder of its name, because `freeze` reaches other replicas, and no parent may have that name.

**Cost.** `cordon` uses the key in the replica's configuration. Between installing a new key and the reload, it therefore fails for a group, and
records the cordon for that reload. As before, the same holds while a parent has the group's name.

**Tests.** `reload_adds_and_removes_a_parent_with_the_name_of_its_group`. It differs from the earlier branch in two ways. The children accept the
renamed coordinator before its restart, since it did not become ready otherwise. Where the removed parent has the group's own key, the session now
ends as `late` instead of `timeout`, and the test requires only an error that names the group.
