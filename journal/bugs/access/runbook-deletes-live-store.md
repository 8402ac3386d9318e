# The block "A full disk" deleted the live store, or failed on a full disk

**Found by** a model tester (operator's tools).

**Scripts** `runbook_deletes_live_store`, `runbook_cannot_move_store_from_full_disk`.

**Symptom** With the store's path spelled otherwise, the block deleted the directory that the restarted coordinator used. On a
full disk its edit failed.

**Cause** It edited the configuration with `sed`, which needs space and may match nothing, and deleted the old directory
regardless.

**Fix** The block edits nothing. It checks the store's lock, copies and syncs the store, renames and deletes the original while
the coordinator is stopped, and leaves a symbolic link. Every spelling of the path, and the runbook's other blocks, then lead to
the copy. Rejected: checking the result of `sed`, which still fails without space.

**Cost** None.

**Tests** `runbook::owners_handle_a_slow_leaf_a_full_disk_and_a_stolen_key`,
`runbook::store_is_not_moved_while_a_process_uses_it`.
