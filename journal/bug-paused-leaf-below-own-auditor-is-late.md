# A paused leaf below an own auditor is often not recorded

**Found by** a model, while fixing the coordinator's verdicts on silent children (area blame).

**Scripts** `paused_leaf_below_own_auditor_is_late`.

**Symptom** A leaf is paused below a group with its own audit key. With a timeout of 600 ms, 16% to 30% of the unsigned sessions answered
`outcome_unknown` in six runs, mostly with `late`. With the coordinator's audit key, 3% did. At 700 ms the share varied from 2% to 63%. With timeouts
of 1 s or more and a pause that outlasted them, every session was recorded.

**Cause** By reading: an undisclosed verdict on an attempt may concern only that request, so other sessions do not share it. Those without a verdict
of their own or of a probe answer `late`.

**Fix** Open. None was attempted.

**Tests** The scenario, which is expected to fail unless the timing of the probes hides the bug.
