# With distant signers, an idle cluster rejected sessions with reserved nonces

**Found by** a model tester (records).

**Scripts** distant_signers_shrink_reserved_window

**Symptom** With signers 150 to 300 ms away and a timeout of 2 s, 28 to 57% of the sessions with reserved nonces got `overloaded`, at 25 to 60
sessions per second. `8f30687` rejected none. No nonce was lost.

**Cause** A session holds its slot while the store writes its claim, and a held slot counted as load. Since [an answer waits for its
bookmark](../../store-answer-after-bookmark.md), that takes one to three round trips to a child. A window is sized for the latency of its own stage. Once
the slot was held for longer, the window limited the rate, and shrank with that rate to its minimum. The simulator's store had no such latency.

**Fix** `Slots` measures how long a claim takes. Pending claims do not count as load of a child's signing or of the coordinator's arithmetic, up to
what the stage delivers in 1.5 times that latency, and in half of the call's time. Without a pending claim, nothing changes.

| Option | Result |
|---|---|
| Count no held slot | Rejected by reasoning: nothing would stop a burst from claiming more nonces than the child signs in time. |
| Add the whole holding time to the window | Rejected by reasoning: it includes the queue of the coordinator's arithmetic, which would enlarge its own window. |
| A factor of 1 or 1.25 | Simulated at 200 ms and 150 sessions per second. The window opened too slowly: 47% and 78% were signed in the first half of 10 s, against 82%. |

**Cost** An overload begins with a longer queue. In the simulator, at 100 ms and four times the capacity, 94 of 1,988 calls got `outcome_unknown`
instead of `overloaded`, all in the first half, at the same throughput.

Some calls still waited for a slot, for [a second cause](distant-reserved-sessions-wait-for-slots.md).

**Tests** The scenario, `slow_claims_do_not_shrink_the_windows_of_an_idle_tree` and `slow_claims_do_not_hide_an_overload`.
