# An overload of sessions with reserved nonces collapses the goodput

**Found by** a model, in the scenario of [another bug](../reservations/overload-consumes-reserved-nonces.md).

**Scripts** None asserts it with real processes, where the result depends on the speed of the core. overload_consumes_reserved_nonces has the load.

**Symptom** Most calls answer `outcome_unknown` and name a healthy node as `late`, and far fewer are signed than with fresh nonces. No failure is recorded.
No goodput is promised beyond the capacity. However, [the manual](../../../docs/architecture.md#overload) says that the excess waits at the coordinator and gets `overloaded`,
and load should not make a healthy node a culprit.

These are single runs of 6 s, with the 30-leaf tree of a release build on one core that other work also used:

| Offered load | Signed | `outcome_unknown` | `overloaded` |
|---|---|---|---|
| 4,000/s with fresh nonces | 2,708 | 4,500 | 16,760 |
| 100/s with reserved nonces | 568 | 0 | 0 |
| 300/s with reserved nonces, each of which is replaced | 503 | 1,245 | 0 |

At 4,000/s with reserved nonces, a debug build on a busy core signed 49 of about 48,000 calls. On four busy cores, 2,000/s for 8 s gave 2,264 signed, 11,181 `outcome_unknown`
and 2,766 `overloaded`. All 69 ordinary sessions that ran beside that load were signed.

**Cause** A session is checked before it waits for a slot. No window limits the checks, only the 3,072 unanswered queries per child, and a check is never rejected.
Every offered session thus costs each node a check, also if it is rejected afterwards. By reading, checks then expire in the children's queues, and each expiry costs sealed reports.
No real process was profiled.

The simulator shows the first part if a check has a cost, which is an assumption of the test and no measurement. One signer takes 20 ms per signature, and 500 sessions/s are offered:

| Cost of a check | Capacity, sessions/s | Signed per second |
|---|---|---|
| None | 50 | 25 |
| 1 ms | 47 | 17 |
| 2 ms | 45 | 0 |
| 4 ms | 41 | 0 |

Those runs also had 4 ordinary sessions/s on another tree, which the simulated checks starve from 2 ms on. The loss in the first row was not traced.

**Fix** Checks are [gone](../../binding-sign.md), so a session costs the tree nothing until it has a slot.

**Tests** `overload_with_reserved_nonces_keeps_half_of_the_throughput` in the simulator needs 20 sessions/s, and got none.
`reserved_load_below_the_capacity_is_signed` is its control.
