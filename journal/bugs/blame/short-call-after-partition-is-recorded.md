# A short session just after a partition recorded a healthy node

**Found by** a model tester (blame).

**Scripts** `short_call_after_partition_is_recorded`.

**Symptom** Packets to a signer were dropped for 2 s, the last second without a request. A session with a timeout of 100 ms that started afterwards
was recorded as `failed` in 5 of 10 calls below a group, and in 1 of 10 directly below the coordinator.

**Cause** A diagnostic link got a new SYN only once a signing round or check had waited for a tick, which could be after its deadline.

**Fix** A signing round or check shortens the dials to its unresponsive holders when it starts, as a commit round already did for silent children.

**Cost** One look at each holder's health per round. Its effect on throughput was not measured.

**Tests** The scenario.
