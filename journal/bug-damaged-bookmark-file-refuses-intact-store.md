# A damaged bookmark file was reported as lost records

**Found by** a model tester (stores).

**Scripts** `damaged_bookmark_file_refuses_intact_store`.

**Symptom** After one bit of `store.bookmark` was flipped, the intact store was refused as an older copy, and the error advised
accepting a loss.

**Cause** The file [counts under any key](bug-new-audit-key-accepts-old-store.md), so its tag was not considered.

**Fix** If the store fails the file's bookmark and no known key authenticates that, the error names the file and says when to delete
it. `store backup` shares the check. Ignoring the file, as 8f30687 did, was rejected: a copy from before a key's first use looks
the same, and the file may be the only evidence against it.

**Cost** The coordinator serves nothing until the file is deleted, as with a file of the wrong length.

**Tests** `damaged_file_is_named_and_proves_no_older_copy`, and the script's scenario.
