# A repeat for a removed tree is rejected

**Found by** a model tester (operator).

**Scripts** `repeat_of_unconfigured_tree_is_rejected`.

**Symptom** After its tree is removed from `[trees]`, the repeat of a signed session answers `invalid_request`, while its lookup
returns the signature.

**Cause** The coordinator resolves the tree before it reads the record.

**Fix** A session or reservation that names an unknown tree reads its record first, and is rejected only without one. The request is compared under `expected_public_key`,
or else under the key of the tree that a reload removed. After a restart neither may exist, and the answer is then a `conflict` that says how to read the record:
see [the first version's bug](removed-tree-answers-other-request.md).

Two more cases had this cause. A client's `trees` cannot list a removed tree, so its own records became `unauthorized`; [`removed_trees`](../access/removed-tree-widens-access.md) now can. And a repeat with
`expected_public_key` was `invalid_request` once the tree's name had other children.

**Cost** A call with an unknown tree takes a read.

**Tests** The script's scenario, and `removed_tree_hides_records`.
