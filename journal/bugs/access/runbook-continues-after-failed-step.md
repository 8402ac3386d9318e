# Continuing after a failed runbook step accepted the wrong store

**Found by** a model tester (operator's tools).

**Scripts** `lost_store_block_recovers_older_volume`, `interrupted_rebuild_recovers_empty_store`.

**Symptom** `store recover` accepted an older or an empty store instead of the backup, whose IDs were then signed again.

**Cause** The runbook told the operator to continue after a step that found its own earlier result. But "already exists" does not
show whose result that is, and `||` and `&&` hid the errors of earlier steps.

**Fix** That rule is gone: a block is repeated whole. It restores under a temporary name and renames the result, and "A lost store"
recovers only a store that it has restored itself. The block that restores a signer follows the same rule.

**Cost** A mount point must be unmounted first.

**Tests** Both scenarios. The tester's versions followed the removed rule; they now repeat the whole block, and also require that
it completes.
