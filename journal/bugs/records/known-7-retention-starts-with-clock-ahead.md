# Retention started from a clock that had jumped

**Found by** a model tester (records).

**Scripts** `known_7_retention_starts_with_clock_ahead`.

**Symptom** Enabling retention after a jump of two days deleted a new record, and refused all new IDs for good.

**Cause** The retention clock starts at the last bookmark's time, but positions followed the jump.

**Fix** Positions take their time from a clock of the same kind, which no jump advances. A coordinator that already *started* with
the wrong time before the start that enables retention still misleads it: nothing tells that from two days of downtime. Continuing
from the previous process's time was rejected, since every idle period would then delay retention for good.

**Cost** If the clock was behind when the previous process started, retention lags by as much.

**Tests** `jump_of_the_system_time_never_advances_it`, and each script's scenario.
