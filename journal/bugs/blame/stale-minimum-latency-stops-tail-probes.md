# One fast reply in the past stopped the tail probes of an idle tree

**Found by** a model tester (links and overload).

**Scripts** `stale_minimum_latency_stops_tail_probes`.

**Symptom** After a child's latency rose by 80 ms without any queue, stalled attempts waited 0.9 s for their first hedge. At 24 sessions/s with held
requests, p99 rose from 713 to 1,744 ms, and 1 of 912 sessions was not signed. A regression of [stopping probes behind a queue](hedges-use-up-spare-capacity.md).

**Cause** The queue was estimated as the latest latency less the minimum, which needs about 26,000 samples to follow such a rise.

**Fix** It is measured against the last request that was sent on an idle link, if that was slower than the minimum.

**Cost** A queue that only other parents' requests form goes unnoticed, so probes start behind it, as they did before.

**Tests** The scenario.
