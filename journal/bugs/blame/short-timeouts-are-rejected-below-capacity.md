# Calls with a short timeout were rejected below the capacity

**Found by** the simulator, once its overload phase stopped accepting rejections at half of the capacity: 3 of 1,500 seeds (225, 1036, 1491).

**Scripts** None. Real processes did not show it: `custody.toml` on two cores signed 7,700 sessions/s under overload, and all of four abrupt loads
of 3,500/s with timeouts of 400 or 800 ms.

**Symptom** Load starts abruptly at half of the signers' nominal capacity, with timeouts of 400 or 800 ms and no fault. Some calls answer `overloaded`
or `outcome_unknown`. Nothing is recorded for them.

**Cause** There were two. The first guess, growing pools, was wrong.

1. The simulator held a signer's core for 5 ms after each signing job, while a real signer waits for its witness without one. Signing alone then took
   88% of the core at "half" of the capacity, and the rejections lasted as long as the load.
2. With shorter delays, that error was negligible, and calls were still rejected. The signers had become much slower than the median that the coordinators
   had learned, which moves by 1/64 per sample. Every attempt counted as slow, and tail probes went out once per *learned* round trip:
   120 to 221 for about 240 sessions, which used up the spare capacity.

**Fix** The simulator frees a core when a signing job is paid for. The interval between tail probes doubles while they are requested without a pause and
overtake nothing, which leaves 36 to 52 in the same runs. Taking the interval from the latest latency was rejected, because one slow leaf would delay the next probe by its whole stall.

**Cost** After probes that overtook nothing, a session that no later one follows waits up to 250 ms for its hedge.

**Tests** `spare_capacity.rs` in the simulator has one test per cause. Both require a signature for every call.
