# An increment of an old store was empty

**Found by** a model tester (operator's tools).

**Scripts** `increment_of_old_store_is_empty`.

**Symptom** `store backup --base` of a store of 9d3e81e wrote no record and exited with 0, whatever the base.

**Cause** That release counted no changes, so every state has the change number 0, which passed as "unchanged".

**Fix** A base with that number is refused.

**Cost** The first backup after a coordinator has written to such a store must be a full one.

**Tests** `incremental_backup_refuses_a_base_without_a_counted_change`.
