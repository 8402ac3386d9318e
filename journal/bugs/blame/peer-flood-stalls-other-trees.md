# One compromised parent or child stalls other trees

**Found by** a model tester.

**Symptom** Trees that do not contain it stall, and a healthy signer is named.

**Cause** A peer has no budget of work.

**Open** No fix was tried.

**Test** `test_parent_flood_blames_shared_signer`, `test_child_flood_stalls_other_tree`. Each is an expected failure.
