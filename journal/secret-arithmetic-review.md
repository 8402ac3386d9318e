# Review of the secret arithmetic, batch verification and the signer

This is a review by a model that did not write the code. It is not an external audit. The reviewer wrote the fixes for
findings 1 and 2, which have had no second review.

## Scope

| Code | Commit |
|---|---|
| Secret `k*G` on the IFMA, AVX2 and portable back ends, erasure, the taint tracker and the bounds proof | f0c9cfe, and the fixes in a3f315c |
| Hinted final nonces, self-verification, nonce offsets, batch BIP-340 verification and the group | a75a627 |
| The signer core, the signer's state machine, the witness, approvals, `Repeat` and the freeze | a75a627 |

The method was reading. On existing builds from before a3f315c, on an AMD EPYC, the reviewer also ran the 25 planted leaks, the 20
bounds tests, and the taint check of `nestsig-signer` on all four back ends. All passed.

## Comparison with `ecmult_gen`

The reference is `ecmult_gen_impl.h` in secp256k1-sys 0.14.1.

| Aspect | libsecp256k1 | nestsig | Assessment |
|---|---|---|---|
| Recoding | Signed comb on `k - b + (2^bits - 1)/2`, with base `G/2` | The same identity, in 37 windows of 7 bits | Index, sign, offset and the partial top window are right. No digit is zero. |
| Digit extraction | Rotations that avoid two-valued intermediates | Shifts and masks | Equal for timing. Weaker against power and electromagnetic analysis. |
| Table scan | Conditional move of every entry | Loads all 64 entries; selects by permutations, blends or masks | Equal. No address or memory mask is secret. |
| Addition | Complete | Incomplete | An exception gives `z = 0`, which persists in its own lane. That `z` is replaced by 1 before the shared inversion, so other items are unaffected, and libsecp256k1 recomputes the item. |
| Zero scalar | Infinity | `z = 0` in the last addition, then the same fallback | Equal results. The branch reveals only what the output does. |
| Scalar blinding | One `b` until the caller randomizes again | One `r` per lane, doubled per use, redrawn after 256 | Refreshed more often. An idle lane processes the digits of `r` alone, which matters only for physical side channels. |
| Projective blinding | One fixed factor | A random `z` that changes with every use | At least equal. |
| New blinding | Computed under the old one | The same | In both, a corrupted state lasts until a restart. Self-verification then releases nothing under the wrong nonces. |
| Inversion | Constant time, per point | k256's constant-time one, on the product of all `z` | Equal. The variable-time GCD gets no secret. |
| Multiplier | Scalar | Vector, except on the portable back end | See finding 3. |
| Erasure | Named locals | Heap buffers, 48 KiB of stack, and registers | More. The blinding stays in unlocked heap in both. |
| Declassification | The result | The affine result, and whether `z` is zero | No Jacobian coordinate becomes public. |

## Findings

| | Severity | Finding | Resolution |
|---|---|---|---|
| 1 | High, availability | A channel counterparty that sends the negation of the tree's nonce makes `R = G`. The honest hint was then right while its claim was false, so each signer reported a hardware fault and failed its whole batch. That consumes other channels' reserved nonces. | Reproduced by a test. Fixed in 58ef245: a hint of `G` is ignored. |
| 2 | High, needs a memory rollback and control of the network | A restored signer encrypts a second approval request under the same TLS key and record number, which lets an attacker forge that record. An approver that copies an opaque ID then approves an allowed message under the ID of a forbidden one. The witness sees no conflict. | Found by analysis; the forgery was not run. Fixed in 338d602: the approver recomputes the ID from what it received. The signer cannot detect an approver that only copies it. |
| 3 | Medium | On some Intel processors, the time of a vector multiplication depends on its operands unless MXCSR is `0x1FBF`. The tracker accepted these instructions unconditionally. | Fixed in a3f315c, in the code and the tracker. The effect was not measured. |
| 4 | Medium | The portable secret path was compiled with and without BMI2. The taint check ran only the first copy, while most processors that default to this back end run the second. | Fixed in a3f315c: there is one copy. |
| 5 | Low | The taint check skips back ends and `sha2` variants that the processor does not select, checks no heap erasure, and traces generic code in the self-test's instantiation. The bounds proof excludes k256. | Stated in `docs/arithmetic.md`. |
| 6 | Low | A memory snapshot from before a freeze resumes unfrozen until SIGHUP. | Stated in `docs/policy.md`. |
| 7 | Low | A reload charges waiting requests to the rate limit again, and does not recheck their parent. The audit log records `signed` for a signature that a freeze withholds during the write. | Open at a3f315c. |

## What held

- **Hints.** The weights hash `b_0`, which covers the nonce, and the hinted point. No value derived from a hint is released unless the
  combination holds. Signatures under a wrong hint pass only through constant-time code, and are erased before the second ones exist.
- **Cancellation.** A group's weights and those of BIP-340 batches cover every `s`. A signer's omit `s`, which no other party chooses.
- **Blame.** After a mismatch, a group derives its values again without hints, and only then checks its children.
- **Offsets.** Each reuse of a child's nonce draws a new counter, and the added term uses the children's `B`.
- **One signature per nonce.** The nonce leaves its table before any check. Only its own incarnation's chain accepts its batch, whose digest
  covers the values that were finally used. `Repeat` reads only released bytes. Finding 2 does not apply to the witness, which computes each head itself.
- **The checkers can fail.** The tracker rejects instructions that it does not list, counts the secrets, and must find a leak when the public nonces
  stay secret. The proof compiles the shipped field sources, and treats the solver's `unknown` as a failure.

## Verdict

From a3f315c, IFMA, AVX2 and portable may be the default on x86-64, provided that `scripts/check-constant-time` passes on the release
binaries on a processor with IFMA. On aarch64 the default must stay off, as it is, because no taint check reads that machine code.

## Not checked

- Timing measurements, any Intel or Arm processor, and physical or speculative side channels.
- The sources of k256 and `sha2`, and the rest of libsecp256k1.
- The variable-time multi-scalar multiplication and batch hashing, on whose correctness all batch verification depends.
- Key decryption, the key cache, the fan-out's timeout blame, and the coordinator.
