# A slow standby kept the load from a healthy replica

**Found by** a model tester, in the area of the signing path.

**Scripts** `slow_standby_idles_healthy_replica`.

**Symptom** After a pause of the first replica, a standby with less throughput got nearly all requests for seconds, and thousands
of sessions were not signed.

**Cause** Every limit on a replica grew with its own latency, so the standby stayed healthy, and its unserved refills covered the
pool's whole deficit.

**Fix** A replica whose oldest refill or signing request is older than four times a sibling's minimum latency plus 150 ms counts
as starved: it gets no refills, and those that it owes are requested elsewhere. My first version used the sibling's median, and
the first replica still idled for 4 s after a pause, which inflates that median. It then idled for about 2 s, the length of a
penalty, so a penalty now ends early while no replica keeps up. Withdrawing its nonces too was rejected, because that would also
hit a first replica under overload.

**Cost** The nonces that it still owes arrive later, and their sessions are slow or hedged.

**Tests** `recovery::slow_standby_does_not_keep_the_load_from_the_first_replica`.
