# An undecided horizon failed all lookups of UUIDv7 IDs

**Found by** a model tester, durability.

**Scripts**: `undecided_horizon_blocks_lookups`.

**Symptom**: Without a leader, a member with a full disk answered `outcome_unknown` for recorded sessions.

**Cause**: Each such lookup also reads the horizon, and one undecided key failed the whole read.

**Fix**: A pending expiry leaves only those absent keys undecided that it newly covers. A read of the horizon alone still waits
for a leader.

Rejected: ignoring the pending horizon, after which an ID could answer `expired` and then `not_found`.

**Cost**: None.

**Tests**: `undecided_horizon_fails_only_the_reads_of_absent_keys_that_it_covers`.
