# The AVX2 field, and affine sums

Without IFMA, nonces came from libsecp256k1 and the rest from one 64-bit lane, and 32 cores held under 4,000 sessions/s. Self-verification also
made the linear combination the largest cost on every processor.

All figures are from one Zen 5 virtual machine at a load average of 35 to 60, where one binary varied by a factor of 1.5 between runs. Compare only
within a table. No processor without IFMA was available, so AVX2 was selected on this one.

## The field

Nine 29-bit limbs need 81 multiplications, against 100 for ten 26-bit limbs. A product with its reduction and carries has about 270 vector
instructions. At four per cycle and about 3.7 GHz, that is a roofline of 18 ns for four elements.

| ns per vector | Dependent products | Independent products | Dependent squares |
|---|---|---|---|
| One carry chain for the high columns, and one for the result | 36.5 | 27.7 | 33.6 |
| Three short chains for the result, by itself | 28.1 | 29.1 | 25.4 |
| Folding the high columns' 32-bit halves without a chain, by itself | 35.2 | 25.9 | 29.7 |
| Both, as shipped | 27.3 | 27.6 | 22.0 |

- With intrinsics, LLVM emitted up to three multiplications per limb product, and masked stores for blends. Inline assembly for the two
  instructions took a linear combination of 256 items from 0.079 to 0.074 of libsecp256k1's time. It did not help secret `k*G` (0.23 to 0.26) or
  `P + k*Q` (0.40 to 0.46), both before the change of the carry chains. The guess that spills were the main cost was wrong; latency was.
- Six 43-bit limbs in doubles were not built. They count about 210 instructions, but Intel has only two ports for them.

| µs per item, batch of 64, one run of `microbenchmark` | libsecp256k1 | Portable | AVX2 | IFMA |
|---|---|---|---|---|
| Secret `k*G` | 14.5 | 6.85 | 3.41 | 0.81 |
| Linear combination, four terms per item | 109 | 11.3 | 8.63 | 3.19 |
| `P + k*G` | 17.1 | 1.92 | 1.46 | 0.49 |
| `P + k*Q` | 30.9 | 15.0 | 14.3 | 2.34 |

The roofline of secret `k*G` on AVX2 is about 1.8 µs; 29% of a mixed addition's instructions are register spills and other moves. The field wins
clearly there, and barely for `P + k*Q`. A single `P + k*Q` takes 44 µs against the portable 17. It is not handed to the portable field, because
that field is the independent check of this one's results.

| Rejected, as time relative to the shipped field | Linear combination | Secret `k*G` | `P + k*Q` |
|---|---|---|---|
| Letting the compiler reorder the assembly (`pure`) | 1.12 | 1.12 | 1.16 |
| Forcing the carries before the next product | 1.09 | 1.71 | 1.50 |
| A carry chain for the high columns again | 1.02 | 1.24 | 1.04 |
| Three blocks of limbs instead of two | 1.03 | 1.10 | 1.06 |
| The product as a function call | 1.48 | 1.05 | 0.87 |

## Linear combinations

An affine addition with a shared inversion has 6 multiplications instead of 11. The guess was that this alone would almost halve the time. On IFMA
the multiplications are so cheap that scalar bookkeeping took most of the gain. An item has two 128-bit and two full coefficients. Figures are µs
per item on IFMA, as medians of five alternating runs; each row includes the earlier ones.

| Items | 1 | 8 | 32 | 64 | 128 | 256 |
|---|---|---|---|---|---|---|
| `9d3e81e`: Jacobian running sums, lanes across windows | 30.9 | 8.33 | 5.07 | 4.41 | 3.91 | 3.33 |
| Affine sums over linked lists (`a1701eb`) | 37.2 | 9.68 | 5.08 | 4.08 | 3.37 | 3.00 |
| A counting layout instead of linked lists | 36.7 | 8.99 | 4.47 | 3.32 | 2.95 | 2.68 |
| A loop of its own for the x coordinates | 41.9 | 10.3 | 5.17 | 3.94 | 3.26 | 2.82 |
| Digits extracted in vectors | 40.6 | 9.94 | 4.76 | 3.52 | 2.91 | 2.43 |
| Affine rounds from 12 additions instead of 24, as shipped | 40.4 | 9.05 | 4.62 | 3.52 | 2.88 | 2.42 |

The separate loop was faster in two earlier runs (0.96 and 0.73 at 128 items), so its effect is within the noise. Below about 16 items the old
algorithm is faster by up to 10 µs per call; a second algorithm was not kept for that. The IFMA instructions alone would take about 0.9 µs per item
at 128 items. At 64 items, before the last two rows, the rounds were 51% of the time, the layout 15%, the decomposition 8%, and the inversions and
the final doublings 5% each.

| Rejected | Result |
|---|---|
| Rounds of 160 KiB instead of 384 KiB | 0.98 to 1.04 |
| Counting a bucket as three points instead of two | 1.00 to 1.05 from 32 items |
| Affine sums for lists of three points | 0.19 µs against 0.12 |
| Affine sums for `P + k*G` on IFMA | 0.80 µs against 0.67 at 32 items, and 0.80 at 256 items against 0.49 at 64 without them. The portable back end keeps them: 0.11 of libsecp256k1's time against 0.17. |
| Affine sums for secret `k*G` | Not built: a tree of table entries has no blinded coordinates. |

## SHA-256

| µs per message | 2 blocks | 5 blocks |
|---|---|---|
| SHA extensions | 0.08 | 0.22 |
| Eight AVX2 lanes | 0.11 | 0.26 |
| `sha2` in software, from 0.22 µs per block | 0.44 | 1.1 |

The lanes are thus used only without the SHA extensions. Sharing the rounds with them took sixteen lanes from 0.100 to 0.107 µs for 5 blocks.
