# A killed `certificate install` leaves a copy of both keys

**Found by** a model, by reading (area access).

**Scripts** `interrupted_install_leaves_mismatched_key`.

**Symptom** After the command was killed and repeated, a hidden file of mode 0600 still has the old and the new TLS key.

**Cause** Temporary files had random names, so nothing could tell whose they were.

**Fix** A temporary name contains its target's. The replacement of a secret first deletes the earlier ones of that target.

**Cost** None.

**Tests** The scenario, which now also looks for copies after each step.
