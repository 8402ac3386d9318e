# A clock behind the horizon admits an older store

**Found by** a model, while fixing `corrected_clock_accepts_older_store` (area records).

**Scripts** `clock_behind_horizon_accepts_older_store`.

**Symptom** On a store that 972cbe9 has used, a coordinator signs while its clock is behind by more than `retention_s`. An older
copy is then accepted, and signs the ID again.

**Cause** Its positions precede all stored ones, so they pass as positions that a sweep of 972cbe9 has deleted.

**Fix** A process's positions start at the store's retention clock or later, and no longer stop at the system time. No older copy's horizon covers them.
The cap existed only because retention started from the last position, which it [no longer does](retention-trusts-clock-of-previous-start.md).

Recording the last time that a sweep of 972cbe9 can have reached was rejected: its coordinators keep sweeping during a slow upgrade.

**Cost** None. A bookmark that an earlier release issued with such a clock is still excused.

**Tests** `system_time_behind_the_horizon_excuses_no_older_copy_that_972cbe9_has_swept`, and the script's scenario.
