# Checking the secret arithmetic

Our own `k*G` was off by default because it had less assurance than libsecp256k1's. Its only check compared two traces, which misses any branch
that both inputs take the same way. Its limb bounds were comments.

## Taint tracking

| Option | Outcome |
|---|---|
| Valgrind, as libsecp256k1 uses it | Does not run AVX-512. |
| A tracker on a test executable | With link-time optimization, that is other machine code than what ships. |
| Attaching to a live signer | Not built: a step costs 10 to 28 µs, so every deadline would pass. |
| A tracker on a `self-test` command of the release binaries, with no-op markers in them | Chosen. |

A trace has 6 million instructions on IFMA, 11 on AVX2, 13 on the portable back end and 37 on libsecp256k1. Single steps would take minutes, so
the tracker analyses straight-line code ahead of the process and stops it only at branches and unknown addresses. A trace then took 12 to 38 s
on a busy machine.

Writing down what is public changed three things before the first run:

- The blinding point came from libsecp256k1's public key API, whose serialization is variable time. Our comb now computes it, and it stays in
  Jacobian coordinates.
- Parsing a secret key now declassifies only its validity.
- The portable field got a constant-time mode. Making it the only mode cost 24% of a public `P + k*Q`, so both exist.

The tracker found no real leak. Its false reports came from `kxor k, k, k`, which iced-x86 does not know as a zeroing idiom, and from glibc's
masked `memset`, after which old taint remains. The guess that `sbb` and `pcmpeq` idioms caused the second was wrong. It also stopped at a
gather that the compiler had put into public code, which was removed.

A review by a model found two gaps that the tracker could not see. The portable code was compiled with and without BMI2, and only the first
copy was traced, while processors without BMI2 ran the second. And Intel's vector multiplications are constant time only with MXCSR at `0x1FBF`.
There is now one copy, and the tracker checks MXCSR.

## Limb bounds

Intervals alone cannot check the IFMA field, which leaves garbage above bit 52 on purpose, or the portable one, whose last carries are zero only
because of a relation between words. Each symbolic word is therefore an exact polynomial as well, and the goal is the congruence itself. The safe
number of unreduced products differs by field, 3 for AVX2 and 64 for IFMA, so the proof covers the 24 expressions that the algorithms evaluate.

The proof found a bug that all differential tests had passed. In `a1701eb`, a negated lazy difference on AVX2 had limbs up to `4 * 2^29`, and
its product could overflow a column. Only public sums used it.

Z3 4.8's default arithmetic solver did not finish several goals in 29 s; `smt.arith.solver=2` takes 0.2 to 1.1 s. It was also slow to refute
planted bugs, so each variable carries a sample value, which gives a counterexample at once. All proofs together take 3 s on several cores.

## aarch64

The differential and protocol tests pass under QEMU. The default stays off there, because the tracker decodes only x86-64. The script leaves out
`nestsig-signer-core`: under QEMU its locked page lacks the `dd` flag that one of its tests requires, while its other tests pass.

## A false alarm under link-time optimization

The first run on binaries with the shipped LTO profile reported one branch, in an iterator of the public linear combination. The
compiler had turned `is_some && start < end` into a conjunction of two bytes, and the unused payload of `None` was stack memory that
had held a secret. The tracker now reads the public operand of such a conjunction, and takes the result as public only if that
operand is zero. Planted programs cover a public zero, a public nonzero and a secret zero.

## Other builds

Users compile the binary themselves, and the check had covered one build. Untaken branches had made LLVM turn the IFMA selection into secret-masked loads, and a
`target-cpu=native` build failed the check. Each selection by a secret is now inline assembly.

| Step | Result |
|---|---|
| `vpblendmq`, `vpermt2q` and `cmov` in assembly, with a compiler barrier per lane for the signs | Secret `k*G` took 1.1 times as long on IFMA. |
| The digits of all lanes in one word, recoded once per vector | Level with the intrinsics again |
| The native build under the tracker | It stopped at a gather of public data. The tracker now reads the vector registers, and follows gathers and scatters lane by lane. |
| Its next reports | `bzhi`, `bextr` and `vpshldq` were missing from the list of constant-time instructions. A constant mask had stale secret bits above its eight lanes, so only the used bits count now. |

The native build, one at `opt-level=2` and the default one then passed on all four back ends, in 130 s on 16 busy cores. The self-test signs 18 sessions with
channels, Taproot and counterparties, because a planted leak that needed a channel had passed.

The tests of the batch transcripts read the real weights, and then choose errors that cancel under them. Deleting `s` at a group or the top node, the nonce, the
hint or a hint's addend from a transcript fails one each. A test that recomputed the weights itself would pass for any other format.
