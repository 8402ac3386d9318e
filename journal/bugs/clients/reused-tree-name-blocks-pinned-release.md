# A reused tree name made a pinned client discard true replies

**Found by** a model tester, area clients.

**Scripts** `reused_tree_name_blocks_pinned_release`.

**Symptom** After a tree's name was given to other children, each release or query of an older reservation ended in
`outcome_unknown`, with a message that accused the coordinator.

**Cause** Without a tree for the reservation's key, the reply had the recorded name. The client checked the old funding key against the new pin.

**Fix** Such a reply has no `tree`. Letting the client clear a key that does not verify was rejected, since it would hide a dishonest coordinator.

**Cost** A pinned client gets an empty `funding_key` for the reservations of a removed tree.

**Tests** The scenario.
