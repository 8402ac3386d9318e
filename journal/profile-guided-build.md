# Profile-guided builds, and other attempts at a cheaper session

## Problem

At 4,000 sessions/s on `large.toml`, replicated and with delayed replies, a session should take 0.7 times the CPU of `21bc6881`, at no higher p99.
The held rate, which CPU limits on one machine, should be 1.5 times as high. **Both are missed.**

## Roofline

The machine had 32 virtual AMD EPYC threads without IFMA. Its 180 batches per second have 22 sessions each.

| Per session | µs | Context switches |
|---|---|---|
| Signers' I/O threads; their nonce generation | 1,520; 430 | 4.1; 2.1 |
| Groups' I/O threads; their aggregation | 880; 310 | 2.7; 1.5 |
| Coordinators' I/O threads; API threads; Raft | 170; 80; 270 | 0.8; 1.1; 2.4 |
| Witnesses | 240 | |
| All, with 2 to 3% steal time | 3,870 | |
| Arithmetic alone [at 9,000/s](arithmetic-per-session.md#result), on another machine | 1,160 | |
| The whole service at 14,000/s, where batches are large | 1,980 to 2,380 | |

A batch sends 200 frames and needs 1.3 Raft entries, 4 syncs of members and 5 of store witnesses. Those counts are at their floor for this tree and this store, within a half.
So 0.7 times needs the fixed costs of a batch to fall by two thirds, or larger batches, which raise p99.

## Attempts

Three alternating runs of 5 s each. The first two rows had no steal time. The last two had huge pages, and only their third run had no steal time.

| Attempt | CPU, µs: without; with | p99, ms: without; with | Decision |
|---|---|---|---|
| A profile-guided build | 3,564, 3,548, 3,504; 3,272, 3,197, 3,266 | 28.8, 28.3, 27.5; 26.3, 26.1, 27.1 | Rejected: it fails the constant-time check |
| Groups aggregate every 18 to 36 ms, and signers refill as rarely | 3,595, 3,517, 3,675; 3,564, 3,548, 3,504 | 28.0, 27.9, 28.4; 28.8, 28.3, 27.5 | Rejected |
| Signers refill every 36 to 72 ms | 4,052, 3,919, 3,266; 3,967, 3,550, 3,203 | 59, 45, 25.7; 50, 29, 25.3 | Rejected: 2% |
| Batches every 8 ms instead of 6 | The same; 3,469, 3,448, 2,975 | The same; 66, 38, 27.9 | Rejected: 9% less CPU for 2 ms of p99 |

**The profile-guided build** saves 8%, and 10% of [a coordinator's I/O thread](coordinator-io-thread.md). A `RUSTC_WORKSPACE_WRAPPER` gave `-Cprofile-generate`, and then `-Cprofile-use`, to every
crate of the workspace except `nestsig-curve`, `nestsig-musig` and `nestsig-signer-core`. The profile came from 5 s of sessions and 5 s of channel updates.
The guess was that this exclusion keeps the secret arithmetic as it is. But `scripts/check-constant-time` failed on all four back ends, with 3,247 findings on IFMA. An ordinary build of a neighboring commit passed there.
The first cause was not isolated, and may be a leak or a limit of the tracker. Excluding the crate of `self-test` too might pass, and would prove nothing: the signer instantiates the
same generic code in `nestsig-node`. A build for coordinators and groups alone would save 4% of a session, for a second binary that must never hold a key.

**Paced aggregation** cut the groups' background jobs from 1,590 to 440 per second, and their CPU by 4%. I expected twice that, and fewer frames, but refills already share
the frames of requests. It also lowered an overloaded tree's throughput in the simulator, from at least 270 to 245 of 300 sessions/s.

## Result

`21bc6881` and `ab1e419b` alternately, for 4 s per rate, with at most 1% steal time. Runs that short compare the builds, and show no sustained rate.

| | `21bc6881` | `ab1e419b` | Ratio of the medians |
|---|---|---|---|
| CPU at 4,000/s, µs | 3,872; 3,918; 3,868 | 3,613; 3,696; 3,439 | 0.93 |
| Its p99, ms | 32.5; 31.9; 33.7 | 26.8; 27.7; 26.8 | 0.82 |
| Highest of 8,500, 10,000, 11,500 and 13,000/s with p99 within 100 ms | 10,000 three times | 10,000; 11,500; 11,500 | 1.15 |

At 10,000/s both builds take 2.2 to 2.5 ms per session, so 32 threads allow at most 13,000 to 14,000/s. Half of that time is arithmetic.

## Left

- p99 is now 5.7 ms below that of `21bc6881`, so batches every 8 ms would fit, for an estimated 0.85 of its CPU. That was known only after the last run.
- The signers' witnesses take 6% for one frame per signer and batch. Signers on different hosts cannot share it.
- Each call wakes an API thread and the I/O thread, although it then waits for its batch: at most 3%.
