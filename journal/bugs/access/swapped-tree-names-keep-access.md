# A failed reload that swaps two trees' names leaves a client the old key

**Found by** a model, by reading (area access).

**Scripts** None.

**Symptom** A file swaps the children of `t` and `u`, and has an unrelated mistake. After the failed reload, a client with `trees = ["t"]` still signs with
the old `t`, which the new file does not grant it.

**Cause** The trees were intersected by key, and a client's `trees` by name.

**Fix** A client keeps a running tree only if its new entry lists a name that has that tree's key.

**Cost** Until a reload succeeds, that client cannot read the tree's records either.

**Tests** `restrictions::failed_reload_that_swaps_two_trees_leaves_a_client_only_a_key_that_both_files_grant`.
