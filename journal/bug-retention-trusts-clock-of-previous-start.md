# Retention trusts the clock of the previous start

**Found by** a model, while fixing `known_7_retention_starts_with_clock_ahead` (area records).

**Scripts** `retention_trusts_clock_of_previous_start`.

**Symptom** A coordinator starts with its clock two days ahead, and restarts to enable a retention period of one day. A new record
is deleted, and new IDs answer `expired` even after the clock is corrected.

**Cause** The retention clock starts at the last position's time, and a process takes that time from the system at its start.

**Fix** Open. Nothing distinguishes this from two days of downtime. Continuing from the previous process's time was rejected,
since every idle period would delay retention for good.

**Tests** `tests/scenarios/records/test_retention_trusts_clock_of_previous_start.py` is expected to fail.
