# A failed `certificate install` left a mismatched key

**Found by** a model tester (reloads).

**Scripts** `failed_install_leaves_mismatched_key`.

**Symptom** After an installation on a full disk, the node did not start again.

**Cause** The key was renamed before the certificate was written.

**Fix** All public files are written under temporary names first, and the key is renamed last. `enroll` and `certificate revoke`
stage their files in the same way.

**Cost** None. [A crash between the last two renames](interrupted-install-leaves-mismatched-key.md) was a separate bug.

**Tests** The scenario, and `certificates::rotation_neither_reuses_a_pending_key_nor_keeps_the_previous_one`.
