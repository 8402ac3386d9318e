# Secret `k*G`

This entry describes the time when the comb was an opt-in for IFMA. It has since become the default on x86-64: see
`secret-arithmetic-checks.md` for the checks, and `avx2-and-affine-sums.md` for the other back ends.

A session of the 30-signer tree has 60 secret multiplications. At 14.7 µs each in libsecp256k1 they cost 0.88 ms, half of the peer's 1.77 ms in
the same run. With the default settings, the peer's CPU divided by ours therefore cannot exceed 2, and a ratio of 1.5 leaves 0.30 ms for
everything else, of which public curve arithmetic takes 0.24 ms.

By default, only the constant-time code of libsecp256k1 and k256 may handle secrets. Figures are µs per multiplication on a loaded Zen 5 virtual
machine; compare only within a table.

## Build options of libsecp256k1: no gain

Nine builds were loaded into one process and timed in turn, 100 times.

| Build | `ec_pubkey_create` | Half of `musig_nonce_gen` |
|---|---|---|
| As `secp256k1-sys` builds it: gcc 12, `-O3`, comb of 43 blocks and 6 teeth | 23.1 | 22.6 |
| Comb of 11 and 6 | 24.4 | 23.4 |
| Comb of 2 and 5 | 29.0 | 28.3 |
| `-O2` | 23.3 | 22.5 |
| `USE_ASM_X86_64` | 23.3 | 22.3 |
| `-march=x86-64-v3` | 22.2 | 21.5 |
| `-march=x86-64-v4` | 22.1 | 21.4 |
| clang 14 | 24.4 | 23.7 |
| clang 14, `-march=x86-64-v3` | 23.6 | 22.2 |

The best flag gains 4%, makes the binary less portable and would apply to the peer too. `musig_nonce_gen` shares one inversion between two
points and gains 2%, including its hashing.

## Combs on k256: rejected

| Method, batch of 64 | Time relative to libsecp256k1 |
|---|---|
| k256's point addition, 5- to 7-bit windows, batch normalization | 1.5 or more |
| Affine additions with shared inversions on k256's field type, portable | 0.70 |
| The same with the table scan compiled for AVX-512 | 0.47 (0.73 at a batch of 8) |

The guess was that larger tables would be enough, but k256's complete addition and the constant-time scan cost more than the saved windows. The
affine comb saves about 0.45 ms per session and passed both checks below. It was the default in commit `a361448` and was then removed: its bit
extraction and addition formulas are this project's code, so it does not meet the rule. As an opt-in, the vector code is seven times faster.

## Vector nonce generation: opt-in

| Batch size | 2 | 8 | 16 | 32 | 64 | 256 |
|---|---|---|---|---|---|---|
| libsecp256k1 | 14.6 | 14.7 | 14.8 | 14.7 | 14.7 | 14.6 |
| Vector | 6.03 | 1.56 | 1.21 | 1.03 | 0.93 | 0.89 |

It uses 37 windows of 7 bits with odd digits, so that no window is a special case. The roofline is 0.48 µs.

The field changes in `vector-arithmetic.md` and the first change below reduce the time at a batch of 64 by a further 12 to 18%.

| Change | Time after divided by time before |
|---|---|
| Blinding additions on eight lanes instead of three k256 additions per scalar | 0.96 at a batch of 64, 0.98 at 8 |
| All vectors through one window before the next, to keep it in the L1 cache (not kept) | 1.02 |

The first version assumed that blinding makes exceptional additions negligible for every scalar. That is wrong for the last addition, whose
operands are `k*G - T` and `T` whatever the blinding, and the top window has only 16 reachable entries `T`. The 16 scalars with `k*G = 2T` could
return infinity. Such items are now recomputed by libsecp256k1, and a test covers them.

## Checking for leaks

Valgrind does not run AVX-512, and reading the disassembly would have to be repeated for every compiler. The `constant_time` example
single-steps two forked processes with different secrets instead, and compares every instruction address and memory address. It covers the
inputs that it runs, so it is evidence and not a proof.

| Subject, 8 scalars, rustc 1.95 | Largest absolute t, 200,000 samples | Traces |
|---|---|---|
| Vector nonce generation | 1.3 | equal for all 155,235 instructions |
| Planted branch: one scalar multiplication per even secret | 31.9 | differ after 136 |
| Planted table lookup | not timed | differ after 53 |

Both checks need a release build, and the first is sensitive to noise. The test suite therefore checks only the statistic, on synthetic samples.
