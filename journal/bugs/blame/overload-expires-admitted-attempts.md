# Under overload, admitted attempts expired at a leaf with large batches

**Found by** a model, because `overload_keeps_the_throughput_wherever_the_bottleneck_is` failed with 15 of 24 seeds.

**Symptom** At ten times its capacity, a simulated leaf of 50 sessions/s signed as few as 35, and one of 300 below three coordinators 265. In the worst run the leaf dropped
79 of 285 requests as expired, after it had generated their nonces.

**Cause** The window was too large, or its attempts started too late.

1. A full window returns as one batch. That gap exceeded twice the previous latency, so it counted as a stall. The next run took a queued latency for its minimum, which
   doubled the window, and the stall also postponed rejections.
2. The rate was averaged over one horizon, which held one or two batches. A leaf that only signs while the pools above it drain is twice as fast as its capacity.
3. A backlog was served oldest first while the median latency allowed it, and the median lags behind a growing queue.

**Fix** A gap is a stall only beyond twice the time that the load needs at the recent rate. A stage with a queue averages its rate over two horizons, and its queue's time
decides the order of a backlog. Each cell is the goodput per second, by seed.

| Change | 50/s, 24 seeds, limit 45 | 300/s, three coordinators, 8 seeds, limit 270 |
|---|---|---|
| None | 35 to 53; 9 fail | |
| 1 alone | 39 to 53; 4 fail | |
| 2 alone | 33 to 52; 4 fail | |
| 1 and 2 | 46 to 51 | 265 to 295; 4 fail |
| All | 47 to 52 | 279 to 299 |

The first form of 3 also applied without a queue. A distant tree's rate is underestimated in its slow start, so two tests of sudden loads lost calls. The last row was measured in that form.
With the final form, all four cases of the test pass with seeds 1 to 24. No signer sends a blank failure for a Sign in the 48 fixed seeds any more, so that shape joins the rare ones, which a signer's own test shows.

**It recurred** with seed 9, at 42/s. A change of tail probes was suspected, but that run had one hedge. It was the rest of cause 2: two horizons hold about 70 deliveries at
this rate, little more than the pools, so a window overshot and 17 attempts expired. A period with fewer than 128 deliveries now doubles. Of 192 seeds:

| Period with a queue | Below 45/s | Lowest |
|---|---|---|
| Two horizons | 6 | 40 |
| Three | 5 | 43 |
| Four. A distant tree's window then grows too slowly, as it does if only long queues get four. | 1 | 44 |
| **Four below 128 deliveries** | 1 | 44 |

So the test's eight seeds can still fail after an unrelated change, with a probability of about 4%.

**Tests** That test, and `overload_of_a_leaf_with_large_batches_keeps_the_throughput_with_any_seed`.
