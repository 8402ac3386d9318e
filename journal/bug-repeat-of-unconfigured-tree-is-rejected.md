# A repeat for a removed tree is rejected

**Found by** a model tester (operator).

**Scripts** `repeat_of_unconfigured_tree_is_rejected`.

**Symptom** After its tree is removed from `[trees]`, the repeat of a signed session answers `invalid_request`, while its lookup
returns the signature.

**Cause** The coordinator resolves the tree before it reads the record.

**Fix** A session or reservation that names an unknown tree reads its record first, and is rejected only without one. The request is compared under `expected_public_key`,
or else under the key of the tree that a reload removed. After a restart neither may exist. The repeat then needs the record's tree name and message, and
gets the signature together with its key, even if it names another channel. An error there would have broken promise 3 for every honest repeat, and a
record of each tree's key would not cover existing stores.

Two more cases had this cause. A client's `trees` cannot list a removed tree, so its own records became `unauthorized`; their owner now needs no entry. And a repeat with
`expected_public_key` was `invalid_request` once the tree's name had other children.

**Cost** A call with an unknown tree takes a read. A client that had lost access to a tree can read and erase its own records again once that tree is removed.

**Tests** The script's scenario, and `removed_tree_hides_records`.
