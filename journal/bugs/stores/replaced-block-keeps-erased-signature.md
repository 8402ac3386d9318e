# A replaced block keeps an erased signature

**Found by** a model tester (area stores).

**Scripts** `replaced_block_keeps_erased_signature`.

**Symptom** A corrupt block of values holds the deletions of signatures in an older table file. The purge replaces the block, copies
those signatures into a new file, and logs `purged erased values`.

**Cause** The fix of `corrupt_block_keeps_erased_signature` assumed that a block holds only values.

**Fix** Before a block is replaced, the purge queue gets a target that survives a crash. That purge deletes the values to which no key
points, and compacts again. It searches only the queued segments, since every unpurged deletion has its segment there. The block's own key
range can span the whole store. If a key cannot be read, the purge fails.

**Cost** That one purge compacts twice, and scans all keys once per GiB of queued segments. Its duration was not measured.

**Tests** `purge_removes_a_value_whose_deletion_was_in_a_replaced_block`, and the script's scenario.
