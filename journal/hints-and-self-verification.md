# Hints and self-verification

[Arithmetic per session](arithmetic-per-session.md) replaces the signer's weights and the handling of a wrong hint.

## Problem

Version 0.2.0 of the draft requires a signer to verify its partial signature before releasing it. One at a time that
costs about 100 µs: for the minutes in which `main` did so, the 30 signers took 3.8 ms per session instead of 0.5.
Meanwhile 41 nodes each computed `R = R1 + b0*R2`, the largest item of the [roofline](cpu-per-session.md#roofline).

[Sending `R` as a hint](protocol-arithmetic.md#sending-r-as-a-hint-rejected) had been rejected, because a linear combination has a
fixed cost that only large batches repay. Self-verification pays that cost anyway, so a hint now adds only its own terms.

## Design

Each signer and group makes one linear combination per batch, with two terms for the partial signature and two for the hint.

| Question | Choice | Reason |
|---|---|---|
| A wrong hint | Compute `R`, and answer as usual | A group forwards the hint before it has checked it. If children refused, it would blame them for its parent's fault. |
| `s` in the combination | Only through a weighted sum, which libsecp256k1 multiplies in constant time | After a wrong hint a second `s` under the same nonce is released, so a timing leak of the first would reveal the key. It also makes libsecp256k1 check our `k*G`. |
| One weight for both equations | No; it would save one half-size term of six | A parent could then test guesses about a faulty nonce, by offering hints that cancel the fault. |
| Groups skip the hint's check | No; it would save about 2% | An ancestor and all signers below could make an honest group return a wrong sum. |
| A hint for `t*G` too | No | Its half-size term costs about as much as the table lookups, and adds 64 bytes per request. |
| The coordinator's final check | BIP-340 batch verification on a second back end, against libsecp256k1's `s*G` | A fault in our arithmetic then rejects the batch, and libsecp256k1 verifies each signature. |

The savings in that table are counted, not measured.

**A mistake.** The first version failed a whole batch if the check failed although the hint equalled the computed `R`. But BIP-327
replaces an infinite `R` with `G`, so a counterparty that negated our nonce made an honest hint fail the equation, and every signer
discarded other channels' nonces. [The review](secret-arithmetic-review.md) found it, and `58ef245` ignores a hint equal to `G`.

## Each change by itself

Builds of `a3f315c` with the controllers of `85b12e5`, and one change each, ran in turn, three times, on a 32-thread AMD EPYC without IFMA and with no other work
of ours. Cells are CPU ms per signed session of `large.toml`, with 45,000 sessions/s offered for 5 s. Other tenants took CPU time
during the third round, from its third row on.

| Build | Round 1 | Round 2 | Round 3 | Signers, round 1 | Coordinator, round 1 |
|---|---|---|---|---|---|
| **As committed**, with batches of at most 12 ms | 2.38 | 2.70 | 2.29 | 1.47 | 0.116 |
| Transparent huge pages | 2.33 | 2.60 | 2.09 | 1.43 | 0.113 |
| One codegen unit | 2.24 | 2.59 | 2.62 | 1.38 | 0.116 |
| No hints, and libsecp256k1 verifies each signature | 3.26 | 3.56 | 4.25 | 2.07 | 0.170 |
| No hints and no self-verification | 3.03 | 3.43 | 4.06 | 1.86 | 0.125 |
| No worker threads | 2.24 | 2.68 | 3.18 | 1.40 | 0.129 |
| Batches of at most 20 ms | 2.17 | 2.25 | 3.34 | 1.34 | 0.107 |

- **Self-verification costs 6 to 8 µs per signer** there: the signers' share differs by 0.21, 0.18 and 0.24 ms between the two
  builds without hints. That is about 9% of a session.
- **Hints save 23% to 25%**, at signers and groups, in the first two rounds. That is four times what self-verification costs.
- **Batch verification saves 40 to 45 µs** at the coordinator, or 2%.
- A group parses and hashes each path once instead of twice. That was not measured by itself.

| At 4,000 sessions/s | CPU, ms | p99, ms |
|---|---|---|
| Batches of 3 ms | 4.49, 4.97, 4.95 | 22, 26, 44 |
| Batches of 12 ms | 2.68, 2.88, 3.69 | 36, 37, 59 |

The interval is therefore 9 ms under load, and grows to 24 ms only with the queuing delay in the tree.

## With IFMA

Here a hint saves little: `P + k*Q` costs 2.3 µs, and the four terms 3.2 µs. On a shared 32-thread Zen 5 machine, a saturated session
cost 0.90 ms (the loaded peer ÷ 3.0) in the best run. Half an hour later the same binary cost 1.28 ms (2.5), and in the same minute
`9d3e81e` with vector nonce generation and no self-verification cost 1.12 ms (2.8). The service slows down more than the peer when
other tenants are busy, presumably because its 45 processes depend on the shared cache.

The held rate was not established there. In a slow period of that machine, with no other work of ours, single runs with delayed replies
gave `832ee2c` a p99 of 76 ms at 8,000 sessions/s and 188 ms at 11,000, and `9d3e81e` 71 ms at 5,500 and 292 ms at 7,000. Saturation was
near 19,000 sessions/s, at 1.40 ms (2.2). So latency, not CPU, limits the held rate: p50 is 52 ms at 8,000 sessions/s with more than half of
the cores idle. The next thing to try is a limit on the batch size while cores are idle, so that the levels overlap.

Curve arithmetic is a third of that profile, the kernel 12%, copies 9% and hashing 6%. No other function is above 2%, and no caller
of `memmove` above 0.7%. The roofline with self-verification is about 0.27 ms, so the distance is a factor of 3.3 at best.

| Tried | Result |
|---|---|
| Huge pages, one codegen unit for five crates, and applying workers' results in order, together | Sequential runs favoured it, but three simultaneous pairs gave 1.76, 1.36 and 1.38 ms against 1.41, 1.53 and 1.39. Each process grew by 40 MB. Not kept. |
| Rounds of 96 instead of 384 KiB in the affine sums | 1.59, 1.35 and 1.23 ms against 1.82, 1.36 and 1.12. Not kept. |

The machine's noise was larger than any of these effects. Not tried: hashing `NonceGen`'s inputs on 16 lanes (about 2% of the profile),
and scalar arithmetic faster than k256's (3%).

## Bytes on the links: not reduced

A request at depth 4 has 1,089 bytes with its hint.

| Option | Bytes saved | Assessment |
|---|---|---|
| Omit the digests that the child recomputes, and a repeated tree key | 161 | Copies and TLS are about 12% of the profile, so this is worth under 2%. It needs a second path format beside the one that devices implement. |
| Compress the six points below the top level | 186 | The child must still reject points that are not on the curve, and six Legendre symbols cost more than the bytes. |

Neither was built. On separate machines, a second replica of each group halves its traffic.
