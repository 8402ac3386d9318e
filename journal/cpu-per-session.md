# CPU per session

## Problem

On the 30-signer tree, the peer's CPU per session divided by ours should be 3 with vector nonce
generation and 1.5 without. In a profile from just before `20f7a5f`, curve operations
were a third of the CPU time, and no other item was above 8%.

Against the peer under the same load, the ratio is now 3.0 to 3.2 with vector nonce generation.
**With the defaults it is 1.0 to 1.1, which misses the target**; see [the distance left](#distance-left).
[Hints and self-verification](hints-and-self-verification.md) continues from there.

## Roofline

Counts come from the code. Unit costs come from `vector-arithmetic.md` and `link-transport.md`, for a
core on which the peer takes 1.77 ms. Those marked * are estimates.

| Item | Per session | Unit cost | µs |
|---|---|---|---|
| `P + k*Q` | 53 | 1.86 µs, IFMA limit | 99 |
| `P + k*G`, cached channel key | 42 | 0.31 µs, IFMA limit | 13 |
| Secret `k*G` | 60 | 0.48 µs, IFMA limit | 29 |
| Batch verification at groups | 11 | 2.5 µs | 28 |
| BIP-340 verification | 1 | 43 µs* | 43 |
| SHA-256 blocks of secrets and witness batches | 510 | 30 ns* | 15 |
| Other SHA-256 blocks | 1,100 | 10 ns*, 16 lanes | 11 |
| Bytes: 353 to 1,025 down and 226 up on each of 41 edges | 44,000 | 0.5 ns | 22 |
| Frames, with 2.7 system calls each: 142 per batch of 80 | 1.8 | 12 µs | 21 |
| Syncs: one per batch of 80 | 0.0125 | mostly waiting | 0 |
| **Total with vector nonce generation** | | | **281, a ratio of 6.3** |
| **Total with libsecp256k1's 14.7 µs per secret `k*G`** | | | **1,134, a ratio of 1.56** |

The default target therefore needs every other item within 20% of its limit.

## Method

The virtual machine has no hardware counters, and had a load average of 30 to 270 from other work.
Runs of 2 s alternated between warm clusters, built without LTO. **The offered rate was not held:**
the coordinator rejected up to 72% of it. Batches were thus smaller than at a held 10,000 sessions/s,
and rejections add to the cost per signed session. Compare only within a series.

| Series | Build | CPU ms per session | Peer during the load / ours |
|---|---|---|---|
| 1: vector, 10,000/s offered | `20f7a5f` | 1.15, 1.21, 1.55 | 1.90, 1.84, 1.64 |
| | All changes but the allocator | 1.00, 1.08, 1.40 | 2.06, 2.04, 1.83 |
| | **All changes** | 0.95, 0.96, 1.22 | 2.35, 2.44, 2.08 |
| 2: the same | `20f7a5f` | 1.58, 1.49, 1.63 | 1.64, 1.68, 1.55 |
| | **All changes** | 1.35, 1.29, 1.41 | 1.84, 1.91, 1.83 |
| | With diagnosis on demand | 1.09, 1.16, 1.01 | 2.41, 2.08, 2.39 |
| 3: defaults, 6,000/s offered | `20f7a5f` | 3.51, 2.93, 3.16 | 0.80, 0.90, 0.87 |
| | **All changes** | 2.96, 3.15, 2.72 | 0.94, 0.81, 1.00 |

One load was held: bursts of 80 at 1,600 sessions/s, on all three clusters at once. It cost 1.99,
1.85 and 2.03 ms at `20f7a5f`; 1.70, 1.62 and 1.86 ms with all changes; and 1.56, 1.52 and 1.58 ms
with diagnosis on demand.

## Each change by itself

I timed each commit against its predecessor with such bursts. Runs of one build differed by up to
28%, and only two changes won all three rounds clearly. The other evidence is the share of `perf`
samples in the affected functions.

| Change | Share before | Share after | Timed, ms per session |
|---|---|---|---|
| mimalloc | 6.9% | 3.2% in its three largest functions | Series 1: 5% to 12% less |
| Key cache with batched lookups | 2.2% | 0.5% | |
| Pooled nonces in a queue (share of all hash maps) | 2.9% | 1.1% | |
| 128 instead of 16 nonces per vector job (share of the inversion) | 0.9% | 0.2% | 1.83, 1.91, 2.16 to 1.69, 1.79, 1.73 |
| SHA-256 of public inputs on 16 lanes | 7.9% | 5.0% | |
| Steady batches stay inline, 128 signatures per job (share of workers) | 41% | 27% | 2.19, 2.20, 2.11 to 1.88, 1.84, 2.01, with fewer hedges |
| Fewer copies (share of `memmove`) | 5.3% | 4.2% | |

The later SHA-256 share includes three blocks per signer that `nonce-reservations.md` added meanwhile.

## Diagnosis on demand: rejected

In commit `386febf`, groups return unverified sums. When the root's signature is invalid, the
coordinator retries, and flags all attempts for 5 s so that groups verify them.

| | Groups always verify | On demand |
|---|---|---|
| CPU ms per session in groups, last run of the held load | 0.68 | 0.45 |
| Attempts to name a corrupt leaf at depth 4 | 1 | 2 |

It saves 6% to 15% of all CPU on the held load, and 10% to 28% in series 2. That includes deriving
`R`, which a group needs for nothing else. But an honest group then returns wrong partial signatures,
so a wrong one no longer proves its sender faulty. A signer also sees the flag: by cheating only in
unflagged attempts, it wastes attempts and is never named. Groups keep verifying.

## Failures and wrong guesses

- I took the 2.6% in `Point::from_raw` for arithmetic. 85% of its samples follow the first load from
  each of two cache lines, and two thirds were on workers, which read frames that another core had
  received. A group's second check of its path is only 50 of the 430 points parsed per session.
- Huge pages saved at most 5% (1.17, 1.18, 1.15 against 1.23, 1.16, 1.18 ms) and grew a signer from 53
  to 94 MB. They are off. Without them, mimalloc adds about 9 MB to a signer and 20 MB to a group
  or coordinator. With 490,000 reservations and a nearly empty key cache, a signer peaked at 100 MB
  instead of 95 MB.
- Halving `POOL_HORIZON` changed nothing: 1.51, 1.26, 1.32 against 1.47, 1.28, 1.34 ms.

## On a machine without other work

Three alternating runs of 3 s, built without LTO. Each cell is the median and range of CPU ms per
session, then the median p99 in ms. Each row adds to the one above.

| Build | Defaults, 4,000/s | Defaults, 9,000/s | Vector, 18,000/s |
|---|---|---|---|
| `20f7a5f` | 4.55 (4.43 to 4.66), 15 | 2.99 (2.99 to 3.06), 240 | 1.38 (1.37 to 1.45), 141 |
| The changes above, `8655ab2` | 4.09 (3.23 to 4.22), 14 | 2.58 (2.16 to 2.75), 70 | 1.12 (1.03 to 1.12), 54 |
| [Faster curve code](vector-arithmetic.md) and batched admission at groups, `54c12bd` | 4.13 (4.09 to 4.19), 14 | 2.61 (2.58 to 2.63), 43 | 1.04 (1.00 to 1.05), 112 |
| [Idle-priority generation](job-scheduling.md), larger pools, shorter batches, `02decd3` | 4.43 (4.38 to 4.58), 12 | 2.59 (2.54 to 2.65), 23 | 1.09 (1.03 to 1.09), 43 |

The last step trades CPU time for latency below saturation: faster attempts mean smaller batches. On
a processor without IFMA at 4,000 sessions/s, `8655ab2` to `fe9ad7a` took p99 from 119, 74 and 140 ms to 35,
33 and 31 ms, for 8% more CPU time.

| Also tried | Result |
|---|---|
| Uncompressed points on the wire | 0.06 instead of 4.2 µs for each of 430 points per session. Kept. |
| `R` as a hint, against the faster curve code | 5.3, 2.3 and 1.8 instead of 2.4 to 2.5 µs at batches of 8, 64 and 256. At most 3% of a session, for a new wire format. |
| Jobs of 256 items instead of 128 | 1.25 to 1.15 ms in one pair of runs. Kept. |
| Fat LTO with one codegen unit | 1% to 6% less CPU time, for a build of 7 instead of 2 minutes |
| glibc, jemalloc and tcmalloc instead of mimalloc | Within the noise |
| Huge pages, again | 1% to 8% less, for 20 to 45 MB per process |
| Groups verify under their parent's `B` and `c`, and derive them only on a mismatch | Not built. It would save an estimated 10%, but an ancestor and a child together could make an honest group return a wrong sum. |

## Distance left

| Nonce generation | Ratio | Roofline | Cost ÷ roofline cost |
|---|---|---|---|
| Vector | 3.0 | 6.3 | 2.1 |
| Default | 1.0 | 1.56 | 1.5 |

In a profile with a peer of 3.1 ms, libsecp256k1's 60 secret multiplications took 1.6 ms. A ratio of
1.5 leaves under 0.5 ms for everything else, which costs about 0.8 ms even with the largest batches.
Closing that gap needs a faster secret `k*G`, which is the opt-in.

Outside the curve code and the kernel, the profile is flat: copies take 6%, the allocator 4%, SHA-256
of secrets 3%, and no line of the service more than 0.7%.
