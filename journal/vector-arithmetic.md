# Vector arithmetic for public data

The hint that this entry rejects was [later adopted](hints-and-self-verification.md), and processors without IFMA got [their own back end](avx2-and-affine-sums.md).

A session of the 30-signer tree needs 42 `P + k*G` (84 with a cold channel), 53 `P + k*Q` and 11 partial verifications. On libsecp256k1 the
first two alone cost 2.3 ms, more than the whole peer (1.6 to 1.8 ms).

Figures are µs per item on a shared Zen 5 virtual machine at a load average of 10 to 110. The same binary varied by a factor of 2.2 between
runs, presumably with the load on the sibling hardware thread, so compare only within a table or row. The first microbenchmark timed its rows
one after another and gave misleading ratios; it now interleaves all cells and prints medians.

## Roofline

An assembly loop measured two 512-bit IFMA instructions per cycle (0.167 ns each) and four vector additions. The first doubling had 354
IFMA instructions and the mixed addition 626. Their other arithmetic fits in the remaining two pipes, so IFMA throughput is the limit.

| Operation, batch of 64 | IFMA per 8 items | Roofline | Measured | libsecp256k1 |
|---|---|---|---|---|
| `P + k*Q` | 89,000 | 1.86 | 3.12 | 30.4 |
| `P + k*G` (13-bit windows) | 12,500 | 0.26 | 0.60 | 17.3 |
| Secret `k*G` | 23,000 | 0.48 | 0.93 | 14.7 |
| Sum of 3 points | 1,700 | 0.04 | 0.13 | 3.0 |

At batches of 32, the public curve operations of a session add up to about 0.24 ms, of which `P + k*Q` is 0.17 ms against a roofline of 0.10.
The guess was that the gap is latency: a doubling is three dependent multiplications and took 82 ns, against 59 ns of IFMA issue time. See
[Fewer vector instructions](#fewer-vector-instructions) for the test of that guess and the current figures.

## Each change by itself

| Change | Before | After |
|---|---|---|
| Eight lanes: `P + k*Q`, batch of 8 | 30.7 | 3.3 |
| One inversion per batch: sum of 3 points, batch of 1 and of 64 | 2.68 | 0.13 |
| Binary GCD instead of k256's `invert_vartime`: sum of 3 points, batch of 1 | 7.95 | 3.94 |
| Curve equation on 64-bit words instead of k256: parsing a point | 0.175 | 0.085 |
| Scalar segments in idle lanes and a smaller table: `P + k*Q`, batch of 1, three alternating runs | 19.4, 20.0, 20.5 | 16.0, 16.9, 17.4 |
| `-C target-cpu=znver5`: `P + k*Q`, batch of 64 (not kept) | 2.60 | 2.57 |

## Fewer vector instructions

This crate took about 550 µs per session in a loaded cluster, and the goal was 30% less. The versions were loaded into one process and timed in
turn by thread CPU time, 61 or 301 times. Figures are medians of the time after a change divided by the time before it, at a batch of 64 with
warm caches. Unchanged code moved by up to 3% between builds.

| Change, by itself | `P + k*Q` | `P + k*G` | Secret `k*G` | Linear combination |
|---|---|---|---|---|
| Joint base-8 digits: 43 additions and 11 table entries instead of 52 and 16 | 0.90 | | | |
| No masking of limbs that only IFMA reads, and negation before the carry | 0.97 | 0.98 | 0.95 | 0.98 |
| One reduction for a sum of two products | 0.96, 0.97 | 0.99 | 0.98, 0.99 | 0.98 |
| Prefetching 40 entries ahead instead of all 192 at once | | 0.95 to 0.99 | | |
| Folding the top columns first: a shorter chain, and 11 IFMA instructions instead of 12 | 0.89 to 0.95 | 0.95 to 0.97 | 0.98 to 1.00 | 0.96, 0.97 |
| No blends when all lanes are regular | 0.99 | 0.99 | | 0.97 |
| Doubling the top limb before a squaring | 0.99, 1.00 | 0.99 | 0.99 | |
| All changes, three runs | 0.78, 0.76, 0.75 | 0.85, 0.88, 0.87 | 0.88, 0.82, 0.85 | 0.90, 0.87, 0.87 |
| The same at a batch of 12 | 0.80, 0.78, 0.78 | 0.83, 0.90, 0.89 | 0.91, 0.87, 0.89 | 0.90, 0.89, 0.87 |

- Joint digits give 0.94 on the portable back end. They give 1.09 for a vector batch of one, which had a table of four entries; with all
  changes that case is 0.89 to 0.95.
- With all changes, the portable back end is at 0.93 to 0.96 for `P + k*Q` and 0.95 to 1.03 for the rest. One file of the final build gave 1.14
  to 1.28 for `P + k*Q` in seven runs, while two identical copies of it gave 0.93. Its location in memory is the presumed cause.
- `parse_raw_points` takes 0.28 to 0.33 of the time of `Point::from_raw`, 0.58 for 8 points and 1.35 for 2.
- One append for the padding and no slicing of unused lanes gave 0.89 for `BatchHasher` against the preceding build, but only 0.99 against
  the first build. The gain is unconfirmed.
- One copy of the normalization instead of five changes nothing with warm caches. It is kept for its code size.

Weighted by their shares of the 550 µs, the ratios give about 0.78, so the goal was missed. `P + k*Q` now has about 75,000 IFMA instructions per
vector, a roofline of 1.6 µs, and takes 2.6 to 3.6 µs depending on the machine's load.

| Rejected | Ratio |
|---|---|
| Doubling two vectors, interleaved by statement | No faster than one after the other |
| The same with the instruction order fixed by empty `asm!` statements | 2 to 5% of `P + k*Q` saved, with more than twice the register moves per vector |
| That fixed order for one vector, three other orders of the limb products, or two accumulators per long column | 0.98 to 1.04 for `P + k*Q` |
| Parallel carries, with a branch for the rare overflow | 1.10; 1.02 even without the branch |
| XYZZ coordinates, which save one squaring per addition, batch of 128 | `P + k*G` 0.97, secret `k*G` 1.05, linear combination 0.99 |
| Unpacking eight joint digits per 64-bit operation | 1.01 |
| Inlining the counting sort and halving its buckets | 1.00 |

The guess that interleaving would close the gap was wrong, and so was the guess that digit extraction matters. The cause of the remaining gap is
unknown, because the virtual machine has no performance counters. Affine additions with shared inversions were not built: instruction counts
predict about 13% of the fixed-base sums at batches of 64 to 128, and no gain below about 24.

## Window size of the generator table

The guess was that the largest table that fits in the L3 cache is best. That holds for one process in a loop. In a cluster profile, the function
that prefetches the entries took about 1 µs per item. A second experiment ran 21 processes per window size at once, each doing a batch of 24
every 8 ms.

| Window bits | 8 | 10 | 11 | 13 |
|---|---|---|---|---|
| Table size, MiB | 0.26 | 0.81 | 1.5 | 5 |
| One process in a loop, batch of 32 | | 1.20 | 1.09 | 0.91 |
| 84 processes, three runs | 1.18, 0.86, 1.07 | 1.08, 0.77, 0.95 | 1.07, 0.76, 0.93 | 1.23, 0.88, 1.01 |

The table has 11-bit windows.

## Verifying a hinted `R`: rejected

| Batch size | 1 | 4 | 8 | 16 | 32 | 64 | 256 |
|---|---|---|---|---|---|---|---|
| Compute `R1 + b*R2` | 19.9 | 5.21 | 3.31 | 3.21 | 3.17 | 3.12 | 3.15 |
| Verify by a linear combination with 128-bit weights | 28.4 | 9.11 | 5.88 | 4.18 | 3.10 | 2.50 | 1.99 |

This excludes parsing the hint and hashing the weights; `protocol-arithmetic.md` includes them, which moves the crossover to about 64.

## Small batches

A variable-base multiplication has about 128 sequential doublings however many lanes are idle. Projective formulas could spread one doubling
over four lanes as two dependent multiplications. Those alone measured 55 ns against 82 ns, so the gain would be at most 3.5 µs, for batches of
one or two only. It was not built. In a cluster profile at 3,000 sessions/s, all doublings together were 3.9% of CPU.

## Processors without IFMA

On a Zen 3 machine the library back end cost 8.4 ms per session, and 32 cores held only 3,400 sessions/s. The algorithms are now generic over a
field of `N` lanes, and the portable back end is the same code with one lane of four 64-bit words, compiled with BMI2 where available. These
figures are from the Zen 5 machine.

| Operation | Library | Portable, batch of 1 | Of 8 | Of 32 | Source of the gain |
|---|---|---|---|---|---|
| Sum of 3 points | 3.4 | 2.2 | 0.60 | 0.46 | one variable-time inversion per batch |
| `P + k*G` | 19.0 | 6.1 | 3.3 | 3.2 | 24 direct lookups instead of 43 constant-time scans |
| `P + k*Q` | 34.6 | 21.7 | 17.3 | 17.9 | no inversion per item, and 21 word products per multiplication |
| Linear combination, one full and one 128-bit term per item | 62.3 | 58.4 | 18.5 | 12.4 | shared doublings |

Not tried: sliding windows, which one lane would allow (about 12% fewer multiplications in `P + k*Q`), and an AVX2 field. On this back end a
hinted `R` would win from about 16 items (12.4 against 17.9 at 32).

## No measurable gain

One hash-map lookup per run of equal keys in batch verification, and testing the curve equation before the comparison with infinity. Both were
reverted.

## Special cases

Falling back to libsecp256k1 on equal or opposite operands would let one child slow down a whole linear combination. Each addition instead
tests one limb of the x difference, and a cold path handles the lanes that match.

The differential test found one bug: the parser accepted `(x, 0)` as infinity for any `x`, because the test for infinity reads only `y`.
