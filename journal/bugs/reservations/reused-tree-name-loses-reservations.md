# A tree's reused name lost reservations

**Found by** a model tester (claims).

**Scripts** reused_tree_name_loses_reservations, reused_tree_name_changes_funding_key

**Symptom** After a name was given other children, a query recorded `lost`, or returned the new tree's funding key.

**Cause** The record's tree was resolved by its name.

**Fix** It is resolved by its key, with the access rules of that key's present names. Without such a tree the state is `unknown`, and a
release cancels at every child. A funding key depends on the children's keys, so a signed reservation of a removed tree is an error.

**Cost** None.

**Tests** `reservation_follows_the_key_of_its_tree_and_not_the_name`.
