# The depth weakness and the path commitment

## Problem

A signer answers `s = e*(k1 + B*k2) + c*A*d`, up to the key's sign. `B` exists so that the effective nonce `R1 + B*R2` changes whenever
the challenge does. Given two requests with equal `B` and different `c`, a parent knows the effective nonce of every published nonce in
advance and can still choose between two challenges for each. That is the ROS setting:

1. Collect one nonce per bit of the group order. Let `K_i = R1_i + B*R2_i` and `w_i = 2^i / (c' - c)`.
2. Set `R* = sum(w_i * K_i)` and compute the challenge `c*` of any message.
3. Write `c* - c * sum(w_i)` in binary, and send session `i` the first or the second request according to bit `i`.
4. `sum(w_i * s_i)` is a signature on that message. The signer used each nonce once and never saw the message.

In the NestedMuSig2 draft, `B` does not depend on the signer's own nonce, so one pair serves all sessions.

In flat MuSig2, `B` is one hash, and the pair is a collision: 2^128. In the draft, `B = b0 * b1 * ...` has one hash per level, and a signer
cannot check that the levels' nonces are related. `B / B' = 1` is then an equation in `2 * depth` independently chosen hashes, and Wagner's
algorithm solves one with 2^j lists in about `n^(1/(j+1))` steps.

Wagner's merges need a partial match that survives multiplication. Low bits do not, and discrete logarithms mod `n` would be costly. But for
each divisor `f` of `n - 1`, the map `x -> x^((n-1)/f)` is a homomorphism onto `f` values. For secp256k1:

    n - 1 = 2^6 * 3 * 149 * 631 * 107361793816595537 * 174723607534414371449 * 341948486974166000522343609283189
            (24.1 bits together)  (56.6 bits)          (67.2 bits)             (108.1 bits)

Depth 2 needs one divisor near 2^85, which the 67-bit prime and the small factors give. Depth 4 needs two coprime divisors near 2^64: the
67-bit prime, and the 57-bit prime with small factors. Hence the estimates of 2^86 and 2^67 for both time and memory. Our trees have depth 4.

## Experiment

`python3 journal/experiments/depth_weakness.py` (seeded; 4 minutes on a loaded machine) models a signer in a small Schnorr group. It runs the
search, then steps 1 to 4 against a draft signer and against one with the commitment.

| Order, bits | Depth | Hashes | Birthday bound | Forgery, draft | Forgery, with the commitment |
|---|---|---|---|---|---|
| 36 | 2 | 2^14.3 | 2^18 | verifies | fails |
| 48 | 2 | 2^18.3 | 2^24 | verifies | fails |
| 32 | 4 | 2^11.3 | 2^16 | verifies | fails |
| 40 | 4 | 2^13.3 | 2^20 | verifies | fails |
| 48 | 4 | 2^15.3 | 2^24 | verifies | fails |
| 64 | 4 | 2^19.3 | 2^32 | verifies | fails |

The lists had 1.25 times `n^(1/3)` entries at depth 2 and `n^(1/4)` at depth 4, and the first set of lists held a solution in every row.

With the commitment, the lists cannot be built: `b0` is undefined until all lower levels are chosen. A plain collision search over whole
depth-4 paths took 2^15.2, 2^16.5 and 2^14.7 paths at 32 bits, and 2^20.8, 2^21.0 and 2^19.9 at 40 bits, which is the birthday bound.

The toy orders are constructed to have divisors of the ideal size, and the model has no x-only signs or key coefficients. It shows that this
attack works and that the commitment stops this attack. It does not show that no other exists.

## Options

| Option | Assessment |
|---|---|
| The draft unchanged | About 2^67 at depth 4 |
| Limit the depth to 2 | Still 2^86, and excludes the trees that we need |
| Hash all upper levels into each `b` | A group's external nonce would depend on its ancestors, so round 1 could not run bottom-up |
| Hash the lower levels into `b0` directly | Changes BIP-327's root hash, so its vectors and implementations no longer apply |
| Send sibling nonces and check each sum | A parent can invent a sibling nonce that explains any sum |
| Commit to a hash tree of the levels in the top node's `R1` | Chosen |

The chosen option leaves the draft's signing function intact, so it is no weaker than the draft and the draft's vectors still test it. It costs
32 bytes per child on the path, one hash per level and one fixed-base multiplication per node. No cryptographer has reviewed it.

## What remains

- The draft's footnotes say that the paper's bound (Theorem 2) weakens exponentially with depth, which agrees with the attack, and that its variant
  MerkleNestedMuSig2 (Theorem 4) has a polynomial bound. The paper was not available, so that variant has not been compared with this one.
- With a counterparty, the input of `b0` includes a nonce that the parent can invent. Two independent factors remain, so the estimate is 2^86,
  though the search is now specific to one signer nonce through its digest. An unmodified BIP-327 counterparty leaves no way to bind `b0`.
- Equal sibling keys would make a digest's index ambiguous. BIP-327 allows them; `GroupKey::new` and `KeyPath::new` reject them.
- A signer cannot refuse every altered path. The other digests and the sum of the top level are free inputs of the commitment. The test flips
  a bit in each byte of a depth-4 path, and requires either a refusal or, for those digests only, a new `B` and `c`.
