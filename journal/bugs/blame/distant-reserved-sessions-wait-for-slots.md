# Distant sessions with reserved nonces waited for slots on an idle tree

**Found by** a model, in the simulator, as the remainder of [an earlier fix](distant-signers-shrink-reserved-window.md).

**Scripts** None. It has not been tried with real processes.

**Symptom** With signers and the store 250 ms away, up to 39% of the sessions with reserved nonces missed a timeout of 2 s. At 200 ms, a sudden load was partly rejected.

**Cause** Such a session had a second, smaller window: what the child delivers in 0.3 of the call's *remaining* time. A distant session reaches its slot with about a second left,
so that window was little more than the requests in flight, and opened slowly. The rule dates from when an attempt that missed its call's deadline lost its nonce.

**Fix** The second window is gone. An attempt has its own timeout of at least 8 s, and the ordinary window bounds the queue as it does for other sessions.

| Round trip, sessions/s, for 10 s | Unsigned before | After |
|---|---|---|
| 200 ms, 60 | 4 of 595 | 0 of 569 |
| 200 ms, 150 | 133 of 1,477 | 0 of 1,480 |
| 250 ms, 25 | 29 of 265 | 0 of 250 |
| 250 ms, 60 | 140 of 612 | 1 of 567 |

On a shared store, a session takes seven such round trips in the simulator, which at 250 ms is 1.76 s. Longer links need a longer timeout.

**Cost** Under overload at the default timeout, the queue at a child is 0.72 s instead of at most 0.54 s. At 100 ms and four times the capacity, 502 sessions were signed against 522,
and 27 calls answered `outcome_unknown` against 94.

**Two further causes** The test passed with its own seed only: in 5 of 6 seeds, 13 to 219 calls were late at 200 ms and 150 sessions/s.

| Cause | Fix | Seeds with a late call, before and after |
|---|---|---|
| A stage counted as busy while all of its load waited for claims, so its first rate was a third of the true one, and its window opened slowly. | That time no longer counts. | At 200 ms and 150/s: 6 of 6, and 0 of 6 |
| One batch of 64 shrunk reservations filled the store's window, so every 2.5 s new sessions waited for a round trip. | Shrinkings are no load. | At 250 ms and 25/s: 4 of 6, and 0 of the 3 that were run again |

Exempting claims before their latency is first measured changed nothing.

**Tests** `idle_distant_tree_takes_a_sudden_load_with_reserved_nonces` and `slow_claims_do_not_hide_an_overload`.
