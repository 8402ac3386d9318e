# Retention trusts the clock of the previous start

**Found by** a model, while fixing `known_7_retention_starts_with_clock_ahead` (area records).

**Scripts** `retention_trusts_clock_of_previous_start`.

**Symptom** A coordinator starts with its clock two days ahead, and restarts to enable a retention period of one day. A new record
is deleted, and new IDs answer `expired` even after the clock is corrected.

**Cause** The retention clock starts at the last position's time, and a process takes that time from the system at its start.

**Fix** The system time now only holds the clock back. The clock starts at the store's *first* position, and catches up only to times on which a
client's UUIDv7 and the system time agree. Because both may share one wrong source, nothing expires for one period of running time, and only the first
half of that wait accepts evidence. The horizon counts the wait from Unix time 0, so no format changes. A restore trusted the system time too, and now keeps the
stored clock.

Waiting alone was not enough: a clock that stays wrong for a whole period would still refuse all new IDs. Requiring a client's ID in every case was rejected,
because a store without such IDs would never answer `expired`. So a store whose very first start is wrong for a whole period, without a
correct client in its first half, still gets a wrong horizon. No evidence exists there.

**Cost** Enabling retention frees nothing for `retention_s`. If no client uses a UUIDv7 in the first half of that, expiry lags by the store's age at that time.
After a restore it lags by the backup's age.

**Tests** Those of `retention/clock.rs`, the script's scenario, and `wrong_clock_outlasts_retention_period`.
