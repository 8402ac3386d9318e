# The review listed no change once the directories had moved

**Found by** a model tester (a custodian's deployment from a manifest).

**Scripts** `review_omits_changes_of_moved_directories`.

**Symptom** A manifest dropped a tree, and no command named it before its enrollment was deleted.

**Cause** Only a present directory had the files of the last installation.

**Fix** `--confirm` keeps them in `OWNER.installed` beside the request, and prints the changes too. Without that file, the review says which
directories it cannot compare.

**Rejected** A review on the host, which cannot check the owner's other keys.

**Cost** One more file.

**Tests** The scenario.
