# One reconciliation step in the client

## Problem

At `9d3e81e` a repeat could start from a reply, a disconnection, a change of state or one of two timers, each with its own
threshold on a five-level health. Every client waited exactly 100 ms after a rejection or a closed connection, and released all
held calls at once. The Python package had a second copy, which rotated over coordinators by ticks instead of by calls.

## Design

Events only update state, and one function decides each call: it needs one copy on a responsive coordinator, or two after half of
its time. `Health`, `declined_by`, `BACKOFF`, `MIN_HOLD_TIMEOUT`, `EXPIRY_INTERVAL` and `RECONNECT_DELAY` are gone. The backoff's
maximum and its number of doublings are new.

| Pacing, for 4,000 held calls at 4,000 new calls/s | Calculated peak | Verdict |
|---|---|---|
| Double a budget of 128 on each tick | 100,000/s | Hardly paced |
| A window that each answer opens | The coordinator's rate | The calls of one stopped tree fill it. |
| A random release time per call | 20,000/s over 200 ms | It also delays the few calls of a killed coordinator, which are the usual case. |
| The rate of new calls, plus 128 per tick | 10,400/s | Chosen. No call waits longer than the outage lasted, and a small backlog leaves at once. |

Two details were wrong in the first draft:

- If a backoff ends by the clock, a steady stream of rejections starts the next one before any tick, and held calls starve. Only a
  tick ends a backoff now, and it reconciles first.
- "Repeat once after half of the time" left a session with one copy when its first coordinator died just after the repeat. An existing
  test caught it. Counting responsive copies needs no flag.

## Python

The package calls the Rust client through PyO3. Rust threads never take the GIL: a finished task leaves JSON in a slot, and wakes a
blocked thread or, through a socket, an asyncio loop. Callbacks into Python would make failover wait for the GIL, and can run during the
interpreter's exit. The blocking client drives the same coroutines without an event loop, so each method is written once.

`clients/python/benchmark.py` for 3 s against one two-signer cluster, three alternating runs on a shared 32-core AMD EPYC with a load
average near 50. Only the new package verifies each signature within this time.

| Load | Measure | `9d3e81e` | On the Rust client |
|---|---|---|---|
| `Client` in a loop | Client CPU time per session | 2.5 to 2.9 ms | 0.73 to 0.91 ms |
| `AsyncClient` at 4,000/s | Client CPU time per session | 0.33 to 0.35 ms | 0.19 to 0.21 ms |
| | p99 | 655 to 1,181 ms | 32 to 37 ms |
