# One corrupt replica failed a session that its sibling could sign

**Found by** CI, in one run of `fault_harness::run_with_channel_updates_violates_no_promise` on a branch that did not land. A model
tester (links) found the opposite error of the same rule.

**Scripts:** corrupt_distant_replicas_are_retried, for the opposite error.

**Symptom.** At 3,865 ms one session recorded `failed` with `pair/bob: invalid_partial_signature`, 8 ms after it began, although the harness
never gives both replicas of a signer a fault at once. The test had passed 30 of 30 runs at `8f30687`, which suggested that the branch was at fault. It was not.
In the opposite error, two corrupt replicas 150 ms from the coordinator cost 19 attempts, and nothing was recorded.

**Cause.** `quarantine_replica` made invalid data a verdict unless a sibling ranked above `Quarantined` at that instant, and a quarantine could end early only
after 250 ms. So the time between two invalid replies decided, and not whether both replicas were corrupt.

The test's schedule is seeded. A replay of it corrupts `bob`'s replica 1 from 3,456 to 3,892 ms, and replica 0 from 4,124 ms: a gap of 232 ms. The failure needs an invalid reply
at both edges of that gap, so it is rare. The failed run's own schedule was not kept, and its times shift with the machine's load, so this match is an inference.
The same schedule restarts replica 0 just before it corrupts replica 1, and a sibling that has not reconnected yet gave the same verdict. The simulator reproduces both at `8f30687`.

**Fix.** `control/corruption.rs`. Invalid data is a verdict only if each sibling is silent, or has sent invalid data since this replica began to. Any other sibling
leaves its quarantine at once. Two rotations in which all replicas fail in turn are a verdict too, whatever the distance.

| Rejected | Why |
|---|---|
| Scaling the 250 ms by the child's latency | The distance that matters lies above the group, where it measures nothing. |
| A verdict at a replica's third quarantine | The same schedule corrupts replica 0 three times within 3 s, beside a healthy sibling. |
| Leaving the repaired sibling in quarantine | One session took 10 attempts on the corrupt replica. |

**Cost.** Two corrupt replicas cost the first session up to four attempts instead of two. Beside a sibling that has just stopped, sessions are retried until it is silent.

**Tests.** `corruption.rs` in the simulator, and the scenario.
