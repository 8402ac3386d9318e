# CPU per session

## Problem

On the 30-signer tree, the peer's CPU per session divided by ours should be 3 with vector nonce
generation and 1.5 without. In a profile from just before `baseline` (`20f7a5f`), curve operations
were a third of the CPU time, and no other item was above 8%.

The changes below saved 8% to 21% with vector nonce generation. With the defaults, the gain is
within the noise. **Neither target was reached in these runs.**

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
| 1: vector, 10,000/s offered | `baseline` | 1.15, 1.21, 1.55 | 1.90, 1.84, 1.64 |
| | All changes but the allocator | 1.00, 1.08, 1.40 | 2.06, 2.04, 1.83 |
| | **All changes** | 0.95, 0.96, 1.22 | 2.35, 2.44, 2.08 |
| 2: the same | `baseline` | 1.58, 1.49, 1.63 | 1.64, 1.68, 1.55 |
| | **All changes** | 1.35, 1.29, 1.41 | 1.84, 1.91, 1.83 |
| | With diagnosis on demand | 1.09, 1.16, 1.01 | 2.41, 2.08, 2.39 |
| 3: defaults, 6,000/s offered | `baseline` | 3.51, 2.93, 3.16 | 0.80, 0.90, 0.87 |
| | **All changes** | 2.96, 3.15, 2.72 | 0.94, 0.81, 1.00 |

One load was held: bursts of 80 at 1,600 sessions/s, on all three clusters at once. It cost 1.99,
1.85 and 2.03 ms at `baseline`; 1.70, 1.62 and 1.86 ms with all changes; and 1.56, 1.52 and 1.58 ms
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

## Distance left

A ratio of 1.8 to 2.4 is about three times the roofline's cost. The vector curve code takes 28% of
the samples, and the kernel 12% to 15%, led by context switches. Most of the rest is spread over
functions below 1%. My guess, from the loads in `Point::from_raw`, is that a process finds
its caches cold at each wake-up when 45 of them share the cores with other work.

With no other work on the machine and thin LTO, commit `9c9b69c` reached 2.5 with vector nonce
generation and 1.0 with the defaults, against rooflines of 6.3 and 1.56.

Not tried: fat LTO with one codegen unit, interleaving two vectors in the curve code, and other
values of `PARTIAL_JOB_INTERVAL` and `MAX_DEFERRAL`.
