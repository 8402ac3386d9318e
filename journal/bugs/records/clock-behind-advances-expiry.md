# A clock that was behind advanced expiry

**Found by** a model tester.

**Symptom** With a system time 60 s behind, a lost reservation answered `expired` after 0.6 s, and a signed session was never listed.

**Cause** The system time dated endings and the history, but the horizon that judges them never goes back.

**Fix** A coordinator dates its records no earlier than the stored horizon plus the period, continued at the monotonic rate. The report proposed the stored retention clock alone. That stands still while the system time is behind, and [can be a day ahead](second-clock-step-expires-new-ids.md).

A call that arrives before a starting coordinator has first read its store still has the system time.

**Test** `test_clock_behind_deletes_ended_reservation`, `test_clock_behind_omits_sessions_from_list`, `record_clock_runs_while_the_horizon_stands_and_ignores_a_clock_that_is_ahead`
