# `--new-key` reused a pending key

**Found by** a model tester (operator's tools; earlier reports).

**Scripts** `new_key_reuses_pending_key`.

**Symptom** After a theft, the runbook certified a key that had been stolen with the directory.

**Cause** The request used `tls.next.key` if it existed.

**Fix** The command takes the directory's lock and fails while a key is pending. The runbook deletes that key explicitly.
Replacing it automatically would discard a key whose certificate may be on its way.

**Cost** A repeated request fails.

**Tests** `certificates::rotation_neither_reuses_a_pending_key_nor_keeps_the_previous_one`.
