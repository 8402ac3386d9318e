# A new audit key made a restored backup usable

**Found by** a model tester (stores).

**Scripts** `new_audit_key_accepts_restored_backup`.

**Symptom** After the loss of a coordinator's volume, a restored or new store with a new audit key signed a recorded ID again, without
`store recover`.

**Cause** Such a store holds no former key, so the children's bookmarks were dropped as forgeries.

**Fix** A store without an identity must pass the children's bookmarks under any key. `store recover` gives it an identity, after
which unknown keys are ignored with a warning. Keeping the keys in backups would have missed `store init` and existing backups.
Counting unknown keys on every store would let one child stop all trees at any time.

**Cost** The runbook's "A compromised coordinator" needs `store recover`, as does a new deployment whose children knew a coordinator
of the same name. A child can force that command before a store's first start.

**Tests** `store_without_identity_must_pass_bookmarks_of_any_key_until_the_loss_is_accepted`, and the script's scenario.
