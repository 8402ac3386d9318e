# An interrupted restore or creation cannot be repeated

**Found by** a model tester (operator).

**Scripts** `interrupted_restore_cannot_be_repeated`, `interrupted_init_cannot_be_repeated`.

**Symptom** A `store restore` that is killed while it moves its files, or a `store init` that is killed before it has created its column families, leaves a
directory that nothing opens and that the repeat refuses.

**Cause** Neither repeat could tell its own incomplete result from a store. The restore first deleted its staging directory, the only evidence.

**Fix** Before the first move, a restore syncs a list of its files' names, lengths and modification times. A repeat deletes the listed files and then the
staging directory, and deletes nothing if the directory has any other file. Hard links would prove ownership too, but not every file system has them, and
finishing the move would be wrong for a repeat with another backup. Until the repeat, every open names the interrupted restore, and neither `store init` nor a
member puts an empty store in its place.

A store whose watermark has no commit, and that has no table file, counts as missing. `store init` completes it by a verified open, and deletes nothing.

**Cost** A restore syncs each of its files once more. The remains of an interrupted move by 8f30687 have no list, and must be deleted by hand.

**Tests** Both scenarios, `incomplete_store_is_never_opened_and_is_removed` and `other_file_prevents_every_deletion`.
