# A repeat under another name of its tree lost the reserved nonce

**Found by** a model tester (core).

**Scripts** repeat_under_tree_alias_loses_nonce

**Symptom** While an attempt was still running, a repeat that named an equal tree recorded `nonce_lost` with a healthy signer as `interrupted`.

**Cause** [Calls waited for each other](../blame/repeat-gets-culprits-of-forbidden-tree.md) by session ID and tree name, but a request is identified by the tree's key.
A coordinator without peers takes a claim over at once, because its own runs never overlap.

**Fix** Calls wait by session ID and tree key. A client may use all or none of the trees with one key, so they may share culprits.

**Cost** None.

**Tests** The scenario.
