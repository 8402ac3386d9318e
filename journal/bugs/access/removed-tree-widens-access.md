# Removing a tree returns its records to a client that had lost access

**Found by** a model. The [fix for rejected repeats](../records/repeat-of-unconfigured-tree-is-rejected.md) caused it, and no release has it.

**Scripts** `removed_tree_widens_access`.

**Symptom** A client whose `trees` no longer lists a tree can read, repeat, erase and release its records again once that tree is removed.

**Cause** `trees` cannot list a removed tree, so owners were exempt from the check. The configuration could not tell a withdrawn access from a kept one.

**Fix** The exemption is gone, so access depends on the client's entry alone. Its `removed_trees` keeps the access, and the error for an unknown name in `trees`
says so. Accepting unknown names in `trees` would hide typing mistakes, and remembering who had access at the removal would not survive a restart.

**Cost** An operator who removes or renames a tree moves its name to `removed_trees` for each restricted client that still needs the records.

**Tests** The scenario, and `removed_tree_hides_records`.
