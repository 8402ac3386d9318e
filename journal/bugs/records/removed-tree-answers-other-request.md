# A request for another key of a removed tree gets the recorded signature

**Found by** a model. The [fix for rejected repeats](repeat-of-unconfigured-tree-is-rejected.md) caused it, and no release has it.

**Scripts** `removed_tree_answers_other_request`.

**Symptom** After a tree's removal and a restart, a request without `expected_public_key` that differs from the recorded one only in its channel or tweak gets
the recorded signature, under another key than it selects.

**Cause** Without the tree's key, the request's digest was computed under the record's key, which assumes what it should show.

**Fix** Such a request, and a lookup with it, answers `conflict`. The message says that the ID is recorded, and to add `expected_public_key` or look up the ID.
`invalid_request` would claim that nothing is recorded, and clients repeat `outcome_unknown` without end. Recording the selector would not cover existing records.

**Cost** A true repeat without `expected_public_key` gets that error too.

**Tests** The scenario.
