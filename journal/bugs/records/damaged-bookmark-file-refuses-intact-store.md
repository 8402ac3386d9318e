# A damaged bookmark file was reported as lost records

**Found by** a model tester (stores).

**Scripts** `damaged_bookmark_file_refuses_intact_store`, `damaged_file_blocks_backup`.

**Symptom** After one bit of `store.bookmark` was flipped, the intact store was refused as an older copy, and the error advised
accepting a loss.

**Cause** The file [counts under any key](new-audit-key-accepts-old-store.md), so its tag was not considered.

**Fix** A bookmark has a checksum without a key in its last spare field. A damaged one is ignored, in a child's file too, while an intact one
of an unknown key still counts. Ignoring every unauthenticated file, as 8f30687 did, was rejected: a copy from before a key's first use looks
the same, and the file may be the only evidence against it. The first fix only named the file in the refusal, which remains for a file of 8f30687.

`store backup --config` also failed on a file of the wrong length or an unreadable audit key. It now warns, and uses the remaining evidence.

**Cost** None.

**Tests** `no_damage_to_the_file_refuses_an_intact_store`, `damaged_file_of_8f30687_is_named_and_proves_no_older_copy`, and both scenarios.
