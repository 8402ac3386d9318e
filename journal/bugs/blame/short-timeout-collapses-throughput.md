# One short timeout collapsed the throughput of a tree whose latency varies

**Found by** a model, in [runs on 60 machines](../../where-the-time-goes.md).

**Symptom** Machines that signed all of 60,000 sessions/s signed as few as 18,000/s when 100,000/s were offered, and were mostly idle. In the simulator, one call per second
with a timeout of 400 ms made a tree reject 78% of the other calls at half of its capacity.

**Cause** A short timeout limits every call's window to the deliveries of 200 ms. A client's repeat has only its remaining time, so any overload produces such calls.
Those deliveries follow the window, so each round trip of more than 200 ms shrank it, whether or not a queue was the cause. Twice the minimum latency was meant to cover that, but
the tree's latency varied between 20 and 400 ms.

**Fix** A shared horizon leaves at least 200 ms at the stage's peak rate, which decays in 10 s. While the rate still grows, it leaves twice that. A call's own horizon remains the upper bound.

| Option | Result |
|---|---|
| No shared horizon below 1 s | It confirmed the cause on 60 machines, but leaves calls with short timeouts behind the others' queues. |
| Clients mark their repeats | Not built: any client with a short timeout would still cause the collapse. |
| The peak rate alone | Right after 15 s, but from a cold start 22% were rejected between 3 and 8 s. |
| The peak rate for the whole shared horizon | Measured on 60 machines, where that horizon is 200 ms. `test_longer_timeout_starves_other_client`, whose horizon is longer, failed once on a busy machine. |
| **The peak rate for 200 ms, doubled during growth** | The same at a horizon of 200 ms, and nearly no change at long ones. |

Pauses of a signer and held requests did not reproduce it in the simulator. A varying network delay did.

**Cost** After a stage's capacity falls, calls with short timeouts meet a longer queue until the peak has decayed. With that delay and 75% of the capacity offered from a cold start,
2 of 8 seeds still reject about 5%.

**Tests** `short_timeout_causes_no_rejection_of_other_calls_at_a_varying_latency` and `short_timeout_keeps_the_throughput_of_an_overload_at_a_varying_latency`.

**Remainder, fixed later** Where a round took over 200 ms, a window could still not grow beyond its peak rate. On [60 machines](../../shedding.md#on-60-machines), one coordinator stayed at
650 calls and 2,500/s while its peers had 12,000, and all three signed 27,000 of 40,000/s with half of the cores idle. A flow's horizon now follows its longest timeout of the last 1 to 2 s,
so repeats shorten nothing. `repeats_do_not_keep_a_slow_tree_at_its_earlier_rate` had 17% rejections before. Another flow with a short timeout can still hold such a tree at its peak rate.
