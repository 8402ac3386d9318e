# A clock behind the horizon admits an older store

**Found by** a model, while fixing `corrected_clock_accepts_older_store` (area records).

**Scripts** `clock_behind_horizon_accepts_older_store`.

**Symptom** On a store that 972cbe9 has used, a coordinator signs while its clock is behind by more than `retention_s`. An older
copy is then accepted, and signs the ID again.

**Cause** Its positions precede all stored ones, so they pass as positions that a sweep of 972cbe9 has deleted.

**Fix** Open. That rule keeps a slow upgrade from refusing an intact store. Positions now catch up once the system time is
corrected, but never pass it.

**Tests** `tests/scenarios/records/test_clock_behind_horizon_accepts_older_store.py` is expected to fail.
