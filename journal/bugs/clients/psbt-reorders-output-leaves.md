# `psbt sign` reordered the leaves of an output's script tree

**Found by** a model.

**Scripts** None.

**Symptom** The signed PSBT had sibling leaves of `PSBT_OUT_TAP_TREE` in another order. The Merkle root was the same, but a
program that compares or combines the two files sees two values for one key.

**Cause** The `bitcoin` crate rebuilds the tree, and writes siblings in the order of their hashes.

**Fix** A signer changes no output map, so these are copied from the input as bytes.

**Cost** None measured.

**Tests** `leaves_of_an_output_tree_keep_their_order`.
