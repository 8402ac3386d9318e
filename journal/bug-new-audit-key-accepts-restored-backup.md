# A new audit key made a restored backup usable

**Found by** a model tester (stores).

**Scripts** `new_audit_key_accepts_restored_backup`.

**Symptom** After the loss of a coordinator's volume, a restored or new store with a new audit key signed a recorded ID again, without
`store recover`.

**Cause** Such a store holds no former key, so the children's bookmarks were dropped as forgeries.

**Fix** None yet. The scenario is expected to fail.
