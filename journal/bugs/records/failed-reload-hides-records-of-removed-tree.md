# A failed reload hid the records of a removed tree

**Found by** a model tester (the fixes to reloads), by reading.

**Scripts** None.

**Symptom** After a failed reload that removes a tree, a lookup of its sessions answered `unauthorized`. Both the running and the
new configuration permit that lookup.

**Cause** The removal was applied by giving every client a list of the remaining trees, which also governs records.

**Fix** The coordinator removes the tree itself, as after a valid reload. It keeps the links to the children, so that a truncated
file cannot interrupt the use of reserved nonces.

**Cost** A new session of that tree answers `invalid_request` instead of `unauthorized`, as after a valid reload.

**Tests** `failed_reloads::records_of_a_tree_stay_readable_after_a_failed_reload_removes_it`.
