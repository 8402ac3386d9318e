# Arithmetic per session

## Problem

At `972cbe9` the three arithmetic crates took 55% of a saturated session's CPU with IFMA, and 73% with AVX2. At small batches a counterparty session took 1.6
times the arithmetic of a plain one. The goal was 0.55 to 0.75 of the whole service's CPU. **The arithmetic reached about 0.85 to 0.95 of its own, and 0.76 with a counterparty.**

All figures are from a shared Zen 4 virtual machine without performance counters, where one binary varied by 30%. AVX2 was selected on it.

## Roofline

| Per session of `large.toml`, batches of 64 | Count | Field multiplications |
|---|---|---|
| Secret `k*G` | 60 | 24,400 |
| `b*R2` at groups, and `R` at the coordinator | 12 | 18,000 |
| Signers' linear combinations | 30 | 15,300 |
| `t*G` | 42 | 11,100 |
| Groups' linear combinations | 11 | 8,300 |

That is 77,000 multiplications. At one IFMA instruction or four AVX2 instructions per cycle and an assumed 3.7 GHz, they take a core 0.15 ms or 0.38 ms. Two
hardware threads share those units, so a saturated machine reports twice that: 0.30 and 0.75 ms, against the measured 0.57 and 1.16 ms, which include
hashing and scalars. The multiplications alone are thus 29% and 43% of the released service's CPU. A factor of two needs fewer operations, and each that remains backs a
safety property: a hint's 128-bit weight, a group's check of its own sum, or the blinded nonce.

## Result

`972cbe9` against the same commit with only these changes, on 16 cores for 5 s, in three alternating runs. Cells are µs per session in the symbols of
those crates, from `perf record`. Unchanged functions moved by up to 15% between runs.

| Load | `972cbe9` | Now | Allocator, before and now |
|---|---|---|---|
| IFMA, 3,000/s, batches of at most 6 ms | 1,027; 1,083; 1,118 | 914; 936; 957 | 178, 107 |
| The same with a counterparty and mostly new channels | 1,681; 1,834; 1,763 | 1,346; 1,331; 1,414 | 201, 137 |
| IFMA, 14,000/s | 600; 539; 616 | 567; 578; 569 | 38, 31 |
| AVX2, 9,000/s | 1,272; 1,317; 1,367 | 1,280; 1,084; 1,157 | 42, 31 |

| `role_costs`, µs per item, mean of 16 processes | IFMA, batch of 16 | Of 256 | AVX2, batch of 16 | Of 256 |
|---|---|---|---|---|
| Signing | 15.1 to 12.7 | 8.4 to 7.0 | 27.5 to 21.8 | 15.8 to 12.1 |
| Signing with a counterparty | 20.2 to 15.9 | 13.6 to 9.5 | 43.2 to 26.3 | 33.6 to 16.0 |
| A group's verification | 11.4 to 11.3 | 6.2 to 6.1 | 23.1 to 22.1 | 13.2 to 12.2 |
| The same with a counterparty | 17.5 to 14.2 | 12.0 to 8.9 | 39.8 to 27.8 | 30.0 to 16.9 |
| A new counterparty key, at every node | 24.5 to 13.1 | 23.5 to 12.5 | 73.2 to 33.8 | 71.5 to 29.7 |
| A reservation at the coordinator, known channel | 23.7 to 6.5 | 23.6 to 6.2 | 71.2 to 19.7 | 70.0 to 18.7 |

## Each change by itself

Ratios of single operations come from variants that were linked into one process and timed in turn, with the L2 cache overwritten in between.

| Change | Gain |
|---|---|
| Self-verification with 64-bit secret weights: four half-size terms per session instead of six | That linear combination 0.78 to 0.86 from 8 sessions |
| A per-thread arena for temporary memory | Linear combination 0.92 to 0.96 up to 32 sessions, and none at 256. In the cluster these allocations had taken 44 µs of 2,014. |
| Aligned stack frames | AVX2: 0.94 to 0.97 as the mean of 16 processes. None on IFMA. |
| AVX2 table scan with `vpshufb` and `vpor` | Secret `k*G` 0.97. Zen 2 and 3 should gain more, which was not measured. |
| Secret inversion by an addition chain, instead of k256's | Secret `k*G` 0.87 for 8 points, and none at 256 |
| Own arithmetic for public scalars | A product 0.62 |
| Short halves skip the upper windows; weights in non-adjacent form; rounds of 192 KiB | A signer's linear combination 0.93 to 1.0 |
| Serial SHA-256 up to 8 messages instead of 5 | 0.82 for 8 |
| The root point as a second hint | The signing and verification rows with a counterparty, less the plain rows' gain |
| Tables of a busy top node's child keys, and the generator's table for the channel participant | The row of new keys |
| A cache of funding keys | The row of reservations |
| Funding keys stay uncompressed | `complete_partial_signatures` 14.1 to 8.0 µs |

**Self-verification.** The signer knows `k2` and `d`, so it adds the claims `R2 = k2*G` and `P = d*G` with weights that cancel the full-size coefficients.
No other party can falsify these claims, and the weights come from the secret key, so 64 bits suffice. With 32 bits the combination would shrink by a further
eighth, by count. That was not worth a chance of 2^-31 that several faults cancel.

**Stack frames.** AVX2 timings of identical code differed by up to 35% between processes. With address randomization off, about half of all stack offsets were
slow. LLVM aligns a frame for its variables but not for its spills, so in three of the hottest functions those crossed cache lines.

**Secret scalars stay on k256,** although ours are constant time and proved. Otherwise `vector_nonce_generation = false` would no longer avoid our arithmetic.

## A wrong hint

| One wrong hint in 256, as a multiple of the batch's time | Signer, IFMA | Group, IFMA | Signer, AVX2 | Group, AVX2 |
|---|---|---|---|---|
| `972cbe9`: all values are derived again, and a group checks each sum | 2.0 | 3.7 | 2.7 | 5.5 |
| Only the hinted points and one combination are repeated | 1.9 | 2.3 | 2.6 | 2.7 |

With a counterparty the worst case is 3.4, on AVX2. The signer's time fell from 17.2 to 13.4 µs per session, as did its base. Most of what remains is computing `R`, which a parent can also force by sending no hint. Ignoring
a sender's hints for a while would remove only the rest, and would need state in every caller. `nestsig_wrong_hints_total` counts the requests.

## Rejected

| Design | Result |
|---|---|
| An unverified root point (`535aceb`) | It is safe for keys, and saves a further 2.5 µs per node with IFMA. But a parent could [tell a group from a signer](independent-review.md). Sending old children the implied counterparty nonce does not close that, since the nonce can be infinity. |
| A first affine round that loads its points twice instead of storing them, and no matrix step (`4021923`) | 1.08 to 1.32 on IFMA from 8 sessions. With the matrix step, 0.91 to 1.22. |
| 8-bit windows for secret `k*G` | 1.00 warm, and 1.16 cold for 8 points |
| Bernstein-Yang division steps instead of the binary GCD | 1.09 |
| BMI2 for the inversion and for scalar products | 0.98 to 1.07 |
| Two interleaved streams on the SHA extensions instead of 16 lanes | 1.2 from 16 messages |
| AVX2: a carry chain for the high columns; one chain for the result; products by column with memory operands; the product as a call | 1.0 to 1.09; 1.0; 1.02 to 1.12; 0.94 to 1.4 |
| Groups verify only on a dispute | [Rejected before](cpu-per-session.md#diagnosis-on-demand-rejected) |

The guess was that cold caches explain the cost of small batches, and that a smaller working set would remove it. Rounds of 96 KiB gained 3 to 5% with cold
caches and lost as much on large batches. Most of the apparent fixed cost is the bucket method itself, whose additions per term fall with the batch size.

| Counted, not built | Reason |
|---|---|
| Straus's method with joint digits for small batches | About 94 additions per session, against 97 for the buckets at 32 sessions |
| Affine additions for secret `k*G` | About 20% of it on AVX2, from 64 nonces per job. It gives up the blinded coordinates, or needs 13 constant-time inversions. |
| A hint for `t*G`, or for a channel's tweak | Its term costs as much as the table lookups. |
| Our own `k*G` for the secret side of self-verification | 15 µs per batch, for the loss of the comparison with libsecp256k1 |
