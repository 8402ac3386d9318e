# A window that was still growing rejected calls

**Found by** a model tester (overload control), as 27 of 480 sessions that were rejected after an approver's stall. A model reproduced rejections in the simulator.

**Scripts** None.

**Symptom** A signer took 600 ms per request and had no queue. From an empty window, 44 of the first 180 sessions with reserved nonces answered `overloaded`, at 60/s.
A stall that fails every request empties the window too. That this caused the tester's run is an inference.

**Cause** A window counted as growing only once its estimate had risen by a fifth. At that latency this took longer than the 900 ms after which a call is
rejected. The flow then drained its window by half, which slowed the growth further.

**Fix** While a stage's latency shows no queue, waiting counts as overload only from three round trips after the last growth. Never rejecting without a queue
was rejected, because the limits on requests and memory bound a window without causing one.

**Cost** At those limits, the first rejection comes three round trips later. In the same run, 16 calls of the first second answer `outcome_unknown` instead.

**Tests** `shares::slow_start_of_a_slow_signer_rejects_no_claim`.
