# A damaged bookmark file was reported as lost records

**Found by** a model tester (stores).

**Scripts** `damaged_bookmark_file_refuses_intact_store`.

**Symptom** After one bit of `store.bookmark` was flipped, the intact store was refused as an older copy, and the error advised
accepting a loss.

**Cause** The file [counts under any key](bug-new-audit-key-accepts-old-store.md), so its tag was not considered.

**Fix** None yet. The scenario is expected to fail.
