# Renaming a tree stranded its reservations

**Found by** a model tester (nonces).

**Scripts** removed_tree_name_strands_reservations

**Symptom** They could be neither used nor released.

**Cause** The record's tree was resolved by its name.

**Fix** It is [resolved by its key](reused-tree-name-loses-reservations.md).

**Cost** None.

**Tests** `reservation_follows_the_key_of_its_tree_and_not_the_name`.
