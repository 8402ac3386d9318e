# Two clock errors of 3 s expired everything

**Found by** a model tester.

**Symptom** A clock that a client shared was a day ahead early in the waiting period. Later the coordinator's alone was, and the horizon moved a day ahead for good.

**Cause** The first error stored a retention clock that never goes back. Only the system time then held the horizon.

**Fix** The horizon advances with running time too. It jumps only to a system time that has not stepped forward for half a period, or an hour. After the waiting period, the process must also have run that long.

| Option | Verdict |
|---|---|
| Lower the retention clock to the system time | One boot in 1970 would stop expiry for good, and every store merges horizons by their maximum. |
| Never jump after the wait | A lowered `retention_s` would never apply, since the former value is not stored. |

After such a first error, a second one still gets through if it outlasts that time, or if a process starts with it just as the wait ends.

**Cost** A lowered `retention_s` applies that much later.

**Test** `test_second_clock_step_expires_new_ids`, `later_error_of_the_system_time_does_not_confirm_an_error_of_both`, `shorter_period_applies_after_half_of_it`
