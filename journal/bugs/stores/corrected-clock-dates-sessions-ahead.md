# After a corrected clock error, sessions are dated ahead until retention's wait ends

**Found by** a model tester.

**Symptom** Just after retention is enabled, the clocks of a coordinator and a client are a day ahead for 3 s. After their correction, a new session's `time_ms` is still a day ahead, so `since_ms` selects the wrong sessions.
Release ceed05a4 dates it correctly.

**Cause** The error stays in the stored `clock_ms`. `RecordClock::read_min_time_ms` (`retention/clock.rs`) bounds that value by the horizon only after the waiting period, and dates every record by it until then.

**Fix** **Open.** Apply no bound before the horizon has jumped, or limit the bound to the time in a recent ID of a client.

**Tests** The scenario corrected_clock_dates_sessions_ahead is expected to fail.
