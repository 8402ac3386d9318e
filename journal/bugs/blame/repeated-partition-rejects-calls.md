# A second partition counted as overload

**Found by** a model tester, in the area of links.

**Scripts** `repeated_partition_rejects_calls`.

**Symptom** Two partitions of a subtree 150 ms away got about 500 calls rejected, far below capacity.

**Cause** The replies that the first partition held made the second look like latency.

**Fix** See [the stall after a pause](stall-rejects-calls-after-pause.md).

**Cost** The same.

**Tests** `recovery::stall_that_follows_another_rejects_nothing`.
