# The cost of dummy slots

## Problem

A report has eight slots, of which a leaf fills seven with dummies. A parent that can count dummies learns the
depth of the failure. After a restart or a witness failover every attempt in progress fails at once, so a report must
also be cheap.

## Options

The table gives the time for seven dummies as a multiple of one sealed slot in the same run, from three alternating
runs. A sealed slot took 92 to 160 µs on a machine at a load average of 70.

| Dummy | Cost | Result |
|---|---|---|
| Random bytes | about 0 | Distinguishable: only 1 in 32 starts with a point of the prime-order subgroup. |
| A reused dummy | 0 | Distinguishable by repetition. |
| A real HPKE message | 7, by definition | Not built. |
| A new public key by `k*G`, then random bytes | 1.74, 1.11, 1.05 | The first version. |
| A decompressed random point times the cofactor, then random bytes | 0.80, 0.81, 0.66 | Chosen. |

`nestsig conformance` applies the subgroup test to a vendor's dummies.

## Also decided

- Sealing runs in at most four jobs of eight reports, so a burst of failures cannot queue ahead of healthy requests.
- The ephemeral key is derived from the seed, the attempt and the plaintext. A rolled-back node repeats its seed, and
  would otherwise encrypt two findings under one key and nonce.
