# Vector arithmetic for public data

A session of the 30-signer tree needs 42 `P + k*G` (84 with a cold channel), 53 `P + k*Q` and 11 partial verifications. On libsecp256k1 the
first two alone cost 2.3 ms, more than the whole peer (1.6 to 1.8 ms).

Figures are µs per item on a shared Zen 5 virtual machine at a load average of 10 to 110. The same binary varied by a factor of 2.2 between
runs, presumably with the load on the sibling hardware thread, so compare only within a table or row. The first microbenchmark timed its rows
one after another and gave misleading ratios; it now interleaves all cells and prints medians.

## Roofline

An assembly loop measured two 512-bit IFMA instructions per cycle (0.167 ns each) and four vector additions. The compiled doubling has 354
IFMA instructions and the mixed addition 626. Their other arithmetic fits in the remaining two pipes, so IFMA throughput is the limit.

| Operation, batch of 64 | IFMA per 8 items | Roofline | Measured | libsecp256k1 |
|---|---|---|---|---|
| `P + k*Q` | 89,000 | 1.86 | 3.12 | 30.4 |
| `P + k*G` (13-bit windows) | 12,500 | 0.26 | 0.60 | 17.3 |
| Secret `k*G` | 23,000 | 0.48 | 0.93 | 14.7 |
| Sum of 3 points | 1,700 | 0.04 | 0.13 | 3.0 |

At batches of 32, the public curve operations of a session add up to about 0.24 ms, of which `P + k*Q` is 0.17 ms against a roofline of 0.10.
The gap is mostly latency: a doubling is three dependent multiplications and takes 82 ns, against 59 ns of IFMA issue time. Interleaving two
vectors could close part of it for batches of 16 or more, and was not tried.

## Each change by itself

| Change | Before | After |
|---|---|---|
| Eight lanes: `P + k*Q`, batch of 8 | 30.7 | 3.3 |
| One inversion per batch: sum of 3 points, batch of 1 and of 64 | 2.68 | 0.13 |
| Binary GCD instead of k256's `invert_vartime`: sum of 3 points, batch of 1 | 7.95 | 3.94 |
| Curve equation on 64-bit words instead of k256: parsing a point | 0.175 | 0.085 |
| Scalar segments in idle lanes and a smaller table: `P + k*Q`, batch of 1, three alternating runs | 19.4, 20.0, 20.5 | 16.0, 16.9, 17.4 |
| `-C target-cpu=znver5`: `P + k*Q`, batch of 64 (not kept) | 2.60 | 2.57 |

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
