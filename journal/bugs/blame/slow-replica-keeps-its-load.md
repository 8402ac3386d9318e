# Load did not follow the replicas' speed

**Found by** a model, in measurements of channel updates and [on 60 machines](../../where-the-time-goes.md#after-the-binding-sign-and-stripes), and in the simulator.

**Symptom** One burst divided a child's load for good, which doubled the p99 of channel updates. A slow host kept its stripe. With devices of unequal speed, up to 69% of the sessions took over 250 ms.

**Cause** A queue was taken for a capacity, without a comparison with the siblings. A choice took effect only after every level's pool, and hedges added load to the queue.

**Fix** [Shedding](../../shedding.md). Shares and lags are also updated once per step and before the withdrawals. Otherwise a second `advance` found work in seeds 118, 283 and 492 of `577afc1a`.

**Tests** `queue_that_both_replicas_share_does_not_divide_the_load_for_long`, `unequally_slow_devices_share_the_load_with_few_hedges` and `stripe_of_a_slow_host_moves_to_its_sibling_without_a_withdrawal`.
