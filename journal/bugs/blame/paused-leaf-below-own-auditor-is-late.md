# A paused leaf below an own auditor is often not recorded

**Found by** a model, while fixing the coordinator's verdicts on silent children (area blame).

**Scripts** `paused_leaf_below_own_auditor_is_late`.

**Symptom** A leaf is paused below a group with its own audit key. With a timeout of 600 ms, 16% to 30% of the unsigned sessions answered
`outcome_unknown` in six runs, mostly with `late`. With the coordinator's audit key, 3% did. At 700 ms the share varied from 2% to 63%. With timeouts
of 1 s or more and a pause that outlasted them, every session was recorded.

**Cause** An undisclosed verdict on an attempt may concern only that request, so other sessions do not share it. They do share that of a probe, but the
coordinator probes only a child whose pool is empty, and the group went on supplying nonces from its pool of the silent leaf's. Sessions that waited for the
group's window got neither an attempt nor a probe. In the simulator, 178 of 217 answered `late`.

**Fix** A group withdraws the pooled nonces of a child when all its replicas are silent, as it does when a link closes. The pools above it empty, and the probes get the verdict.
Rejected: sharing an undisclosed verdict that arrives at its timeout. A delayed refusal looks the same, and would be recorded against an allowed session.

**Cost** After a pause of more than `heartbeat_timeout_ms`, the first sessions wait for new nonces, one trip up the tree.

**Tests** The scenario, and `paused_leaf_below_an_own_auditor_gets_a_verdict_for_short_sessions`.
