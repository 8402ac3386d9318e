# A recovery after a partial snapshot forgot the horizon

**Found by** a model tester, durability.

**Scripts**: `recover_after_partial_snapshot_forgets_horizon`.

**Symptom**: An expired ID that the survivor had recorded got a second signature.

**Cause**: A snapshot deletes expired records page by page, but stores their horizon only at its end, because a replay of the log
needs the earlier one.

**Fix**: The receiver stores the horizon under a separate key before its first deletion. `store recover` advances to it, and
`store backup --directory` refuses a store that has not reached it.

**Cost**: A transfer that an earlier release interrupted has left no such key.

**Tests**: `interrupted_snapshot_prevents_a_backup_and_gives_a_recovery_its_horizon`.
