# The runbook's backup omits the history of trees

**Found by** a model tester (access).

**Scripts** `runbook_backup_omits_tree_history`.

**Symptom** A tree's name gets other children, and the coordinator is restored from the runbook's backup. A true repeat with `expected_public_key` answers `conflict`.

**Cause** [The history](expected-key-bypasses-tree-access.md) was in `store.bookmark.trees`. The backup and the steps that add a replica exclude `store*`.

**Fix** The file is `trees.store.bookmark`, so backup scripts that follow an earlier runbook include it too. It stays beside `bookmark_file`, since the
configuration's directory need not be writable. The runbook names it for a `bookmark_file` on another volume, and for a rebuilt coordinator.

**Cost** None. No release has the former name.

**Tests** The scenario.
