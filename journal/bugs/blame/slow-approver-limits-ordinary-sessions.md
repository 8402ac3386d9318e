# An approver of 1 s signs under half of 100 ordinary sessions per second

**Found by** a model tester (overload), as a lead, and reproduced by a model.

**Scripts** `slow_approver_limits_ordinary_sessions`.

**Symptom** One signer's approver takes 1 s, and has 600 threads. Of 1,400 sessions at 100/s with a timeout of 2 s, 636 and 530 were signed in two runs on busy cores.
The others answered `late` or `unavailable` for that signer, or `overloaded`. The same approver signed all 1,400 sessions with reserved nonces, so it is not
the bottleneck. No failure is recorded, and each ID can be repeated.
The simulator shows the same without busy cores: 1,046 of 2,896 signed in 30 s, with no upward trend.

**Cause** Attempts that cannot be signed keep the signer's window from growing.

1. The window starts at 18 attempts, and holds what the signer delivers in 1.44 s. At a latency of 1 s, it grows by 1.44 times the signed share
   of its attempts per second. It therefore grows only while over 70% of them are signed.
2. The signer gets nine tenths of the time that is left, and its approver three quarters of that. An attempt thus needs 1.48 s, and more at each further level.
3. The coordinator starts a waiting session with as little as the minimum latency, 1 s. Deliveries come in bursts, so after the newest waiters the slots go to those
   with 1 to 1.48 s left. Each holds its slot for most of a second, answers `unavailable` and counts as no delivery.

**Rejected** Three changes were tried in the simulator, each alone, with one seed. The table has the percentage signed of the first 1,400 sessions
and of the last 500 in 20 s, by the approver's delay.

| Change | 0.6 s | 0.8 s | 1 s | 1.1 s | Why it is not made |
|---|---|---|---|---|---|
| None | 80, 100 | 67, 100 | 43, 27 | 21, 81 | |
| The approver gets nine tenths | 84, 100 | 69, 100 | 54, 100 | 41, 43 | It only moves the collapse, and leaves a failure less time to reach a distant parent. |
| A session that has waited for a slot needs 1.5 times the minimum latency | 90, 100 | 91, 100 | 82, 100 | 51, 100 | It passes the overload tests, but ends sessions that could be signed. Behind a leaf of 0.6 s at depth 3, one then named the top group as `late`, which the checker of blame rejects. Deeper approvers need more than 1.5. |
| The window holds twice the minimum latency, up to 120% of the call's time | 99, 100 | 74, 100 | 58, 100 | 82, 100 | It passes the overload tests, none of which overloads so slow a stage. That stage's queue would exceed the call's time. |

None reaches the scenario's 90% at 1 s, because the window's start alone costs about a sixth of 14 s.

**Fix** A stage whose latency without a queue exceeds two thirds of the horizon gets a window of four times its deliveries per round trip, until it shows a queue.
That growth outruns the attempts that start too late, so no session has to be ended early. The table has the percentage signed of the first 1,400 sessions, with one seed.

| Growth per round trip | 0.6 s | 0.8 s | 1 s | 1.1 s |
|---|---|---|---|---|
| Unchanged | 99 | 66 | 32 | 32 |
| 2 | 100 | 75 | 83 | 48 |
| 3 | 100 | 97 | 85 | 85 |
| **4** | 100 | 99 | 93 | 87 |

The first form grew fast whenever the latest delivery had no queue. A leaf of 100 sessions/s behind a link of 600 ms then overshot again and again under overload, and
signed 206 sessions in 10 s instead of 712. A queue now ends the fast growth for 30 s. With all of [that change's companions](overload-expires-admitted-attempts.md), eight seeds sign 642 to 677
(before: 494 to 761), and 407 to 644 behind 900 ms (before: 348 to 666).

**Open** The start of a sudden load still loses sessions. With real processes, three runs signed 1,190 to 1,194 of 1,400: 19 to 43 in each of the first three seconds, and then all.
That is below the scenario's 90%. On overloaded cores it signed 194 to 911. Attempts that start too late still take the slots of later calls.

**Tests** The scenario depended on the machine, so the simulator's `slow_approver_gets_the_start_of_a_sudden_load` replaces it as the expected failure. Also `slow_approver_without_a_queue_gets_its_whole_load` and `overload_of_a_distant_leaf_keeps_most_of_the_throughput`.
