# One coordinator's slow link blocked another's inserts

**Found by** a model tester, PostgreSQL.

**Scripts**: `slow_postgres_link_blocks_other_coordinator`.

**Symptom**: With retention, a round trip of 800 ms on an idle coordinator made another's calls time out.

**Cause**: The horizon's update held the lock for which every insert waits over four round trips.

**Fix**: One message takes the lock, merges the horizon in SQL and commits.

**Cost**: The merge exists both in Rust and in SQL.

**Tests**: The scenario `slow_postgres_link_blocks_other_coordinator`.
`each_field_of_the_horizon_advances_in_published_tables_of_an_earlier_release` compares the two merges.
