# Fewer bytes in round 2

## Problem

At `20c0f02e`, the groups of `topologies/large.toml` sent 39 KB per session, and a lowest group 4.6 KB. At 100,000 sessions/s that is 460 MB/s, or 230 MB/s
for each of two replicas, and a machine [carried at most 207 MB/s](multi-machine.md). [Other machines](where-the-time-goes.md) carried 243 to 654 MB/s.

## Where the bytes go

Signs are 94% of what groups send. The ancestors of a signer at depth 4 have 3, 2, 3 and 4 children. The floor is what that signer must receive to compute
every hash itself.

| Bytes of one Sign at depth 4 | Before | Now | Floor | Floor without square roots |
|---|---|---|---|---|
| The top node's sum | 128 | 128 | 64 | 128 |
| Three lower sums, which are only hashed | 384 | 198 | 192 | 192 |
| Eight digests of siblings | 256 | 256 | 256 | 256 |
| Four digests that the signer has or computes | 128 | 0 | 0 | 0 |
| The hint for `R` | 64 | 64 | 0 | 64 |
| Message, channel and timeout | 40 | 40 | 40 | 40 |
| Attempt ID and nonce ID | 32 | 32 | 0 | 0 |
| Tree key, request ID, lengths, type and flags | 57 | 6 | 0 | 0 |
| Total | 1,089 | 724 | 552 | 680 |

| Bytes per session, counted | Links from groups | Before | Now | Floor | Floor without square roots |
|---|---|---|---|---|---|
| Sign at depth 1, from the coordinator | | 417 | 366 | 168 | 296 |
| At depth 2, to a signer; to a group | 6; 2 | 641; 609 | 464; 432 | 296; 264 | 424; 392 |
| At depth 3 | 6 | 833 | 562 | 392 | 520 |
| At depth 4 | 24 | 1,089 | 724 | 552 | 680 |
| Nonce of round 1 | 11 | 185 | 185 | 96 | 160 |
| Partial signature | 11 | 41 | 41 | 32 | 32 |
| All groups | | 38,684 | 26,882 | 19,312 | 24,880 |

The first Sign of a frame has 52 bytes more. Refills, heartbeats and unused nonces add about 1%.

## The two changes

Each is a [capability](../docs/signer-interface.md#capabilities), so a device can adopt either or neither.

**Compact paths.** Lower sums are sent compressed, as they are hashed, so nobody decompresses them. Each level has one digest less.
An earlier prototype removed the digest of the child on the path from every level but the last, and reached 30,450 bytes. Removing it from the last level
too would give each child a different path, which a wide group could no longer [share among its frames](link-costs.md#a-wide-group). A level
now has `d0 ^ d1, d0 ^ d2, ...` instead. Any one digest gives all others, so the same bytes serve every child, and a group still only appends its level.

The receiver tells the encodings apart by their size, which always differs for one key path. No record type or in-memory type changed for this.
The coordinator always sends the full encoding, since it would save only 32 bytes on each of its links.

**Sign deltas.** A Sign omits the tree key and the lengths if the previous one in its frame has the same, and its request ID is an increment.
The state ends with the frame. State per link would save 52 bytes per frame, which matters only when a link is nearly idle, and
the simulator, the fault injector and the captures could no longer read or rewrite one frame by itself. Interleaved trees repeat their keys, which costs up to 33 bytes a Sign.

## Each change by itself

Five clusters of `topologies/large.toml` stayed up on 12 virtual cores with IFMA, and took turns in 6 rounds of 2 s at 4,000 sessions/s. A temporary switch masked
the capabilities. Bytes are `nestsig_link_bytes_total` per session, without TLS and TCP. A CPU ratio is the median of the rounds, with the quartiles.

| Variant | All groups | A lowest group | Coordinator | CPU of groups | CPU of signers |
|---|---|---|---|---|---|
| `20c0f02e` | 39,068 | 4,626 | 1,353 | 1 | 1 |
| Compact paths | 29,194 | 3,371 | 1,351 | 0.94 (0.90 to 0.96) | 0.94 (0.90 to 0.97) |
| Sign deltas | 37,214 | 4,432 | 1,209 | 0.95 (0.88 to 1.01) | 0.95 (0.90 to 1.01) |
| **Both** | 27,350 | 3,176 | 1,209 | 0.97 (0.90 to 0.99) | 0.97 (0.91 to 1.00) |
| Both, and no signer has either | 37,098 | 4,627 | 1,207 | 0.98 (0.96 to 1.01) | 0.95 (0.93 to 0.97) |

Those CPU gains are noise: builds ran on the other cores, and the last row's signers did the same work as the first's. On an idle machine with 32 threads
and AVX2, the replicated layout with delayed replies gave these values in five alternating runs of 8 s:

| Median (range) | `20c0f02e` | Both |
|---|---|---|
| CPU per session at 4,000/s, µs | 3,588 (3,506 to 3,704) | 3,598 (3,568 to 3,653) |
| At 12,000/s, which saturates it | 2,325 (2,315 to 2,339) | 2,307 (2,275 to 2,309) |
| p50 at 12,000/s, ms | 164 (145 to 176) | 123 (71 to 158) |

So the groups send 30% less at the same CPU, which is 1.10 times the floor without square roots and 1.42 times the floor. At 100,000 sessions/s a lowest
group would send 318 MB/s, or 159 MB/s from each of two replicas. That was not run on several machines.

## A child without the capability

A group that receives a compact path and has such a child must restore the `y` coordinates: four square roots at depth 3, once per session for all children. A tree
of devices always takes this path, and it runs on the group's I/O thread, which has about 11 µs of other work per session. I first used libsecp256k1's square root, which would have
tripled that. `parse_compressed_points` now computes one per vector lane.

| `convert_nonce_paths` at depth 3, µs per session | libsecp256k1 | AVX2 | IFMA |
|---|---|---|---|
| Batch of 1 | 21.1 | 8.8 | 5.2 |
| Batch of 64 | 21.3 | 8.5 | 2.9 |

The group could instead withhold the capability while it has such a child. Its announcement would then differ from a signer's, against promise 5.

## The checks that a compact path drops

This argument is model-made, and no cryptographer has reviewed it.

**Digests are no longer compared.** A full path is accepted only if each level lists the recomputed digest at the enrolled index. The receiver of a compact path
puts that digest at that index itself. For a given own digest, compact paths with valid points and accepted full paths correspond one to one, with equal
`t` and `B`. A parent therefore obtains nothing that it could not obtain with a full path. The property that the
[commitment](path-commitment.md) needs is unchanged: `t` hashes the signer's own digest and every lower sum at fixed positions. The difference is in diagnosis.
A parent that corrupts its path gets a partial signature for that other path instead of `invalid_context`, as it always did for the top level's other digests.
The nonce is consumed in both cases.

**Lower sums are not checked to be on the curve.** Their prefixes must be 2 or 3, which excludes infinity. But `x` may have no point, or exceed the field prime.

1. A signer or group never computes with such a sum. It is an input of two hashes, the group digest and the binding value `b`, and nothing else. No secret meets an invalid point.
2. The inputs keep their lengths and tags, so no string gains a second reading. Two encodings of one `x` are two inputs, and `t` commits to the one that was sent.
3. A parent could already send any of about 2^512 pairs of valid points, whether or not they are sums of anything. It now has about 2^514 strings.
   With the hashes as random oracles, a forger that uses invalid strings gives one that does not: replace each new invalid string with a new random valid pair,
   in both oracles and in requests. The forger's view is the same, unless it queries such a pair itself, with a probability of about `q^2 / 2^512`.
4. The top node's sum and the hints enter curve arithmetic, and are checked as before.

The NestedMuSig2 draft parses these points, so for a compact path this argument replaces "only a stricter admission check than the draft's".
Keeping the check would take six square roots at depth 4: by the table above about 4 µs with IFMA and 12 µs with AVX2, where a signer's whole round 2 takes 4 to 6 µs with IFMA.

**One difference is visible to a dishonest parent.** A group that must expand a path refuses an invalid point, without blaming a child, while other nodes sign.
A parent that sends one on purpose can thus recognize a node with a child that lacks the capability, or a device that checks the points. No record's format or size differs.

## Review

A model that did not write the change read `6e6612ec`, and found no attack. It is no substitute for a cryptographer.

| Attempt | Why it fails |
|---|---|
| One byte string in both encodings | For one key path, the full one is longer by `94 * depth - 62` bytes. The key path is enrolled, and levels cannot mix encodings. |
| One compact path for two nonces, or at another index | It is admitted, but gives another `t`. The parent knows each digest, so it could always build the corresponding full path. |
| Equal digests from a zero difference | A full path allows them too. The index comes from the enrollment, not from a search. |
| The [depth attack](path-commitment.md) with invalid sums | They only save the attacker a point addition per hash. `t` hashes every lower sum, so `b0` is still undefined until all levels are chosen. |
| An invalid point in arithmetic | Only the top sum and the hints are parsed for that. An expansion fails as a whole. |
| A second partial signature, by repeating a request in the other encoding | Signing takes the secret nonce by value, whatever the request says. |
| A Sign delta with another request's tree key | The base holds only what the same sender has put in the same frame, and admission checks the decoded request. |

The two encodings did cause one defect elsewhere. Because of them, the binding of a reserved nonce omitted the path. A parent could repeat a request with another path, and a group
then quarantined its honest children for their kept replies. Since `ff59bf49` the binding includes the compact form of the path.

## Not built

| Option | Saves, of 724 bytes at depth 4 | Why not |
|---|---|---|
| No hint | 64 | The signer would [compute `R`](hints-and-self-verification.md) instead of verifying it. |
| Compress the top sum and the hint | 93 | Three square roots at every node, about 2 µs with IFMA and 6 µs with AVX2. |
| Send the three `x` and the sum of the three `y`, and solve for each `y` | 64 | The next step if bytes still bind. It needs one shared inversion and no root, but has degenerate cases, and an invalid hint must not affect the sum. |
| An index into the link's pool instead of the nonce ID | 13 | Both ends would have to agree on the pool through releases, notices and evictions. |
| Derive the attempt ID from the path | 16 | Cancellations, traces and logs use its structure. |
| Digests of 16 bytes | 128 | It changes every signer's hashes, and leaves 64 bits against collisions. |
| A Merkle tree over each level's digests | 32 | It changes the hashes too. Only wide groups would gain much, and each child's path would differ. |
| Child records without the request ID 0, and with increments | 15 of the 226 in replies | 0.6% of what groups send, for a second layout under promise 5 and a negotiation in the other direction |

Two prototypes against `21bc6881` aimed at other costs, and were rejected too. Their held rates are on 32 threads with AVX2, in run order, and * marks 3 to 13% of steal time.

| Prototype | Unchanged | Prototype | Why not |
|---|---|---|---|
| `b0` hashes `t`, which saves each node `t*G`: held rate | 7,171*; 8,263; 10,075 | 8,032; 9,520; 10,662 | It changes an unreviewed protocol, and every device. |
| Its CPU per session at 4,000/s with IFMA, µs | 2,502; 2,665; 2,756 | 2,462; 2,632; 2,622 | |
| Resending a held request instead of hedging: held rate | 3,164*; 5,122; 5,122 | 6,587*; 8,263; 9,520 | It helps only if the stall precedes the removal of the nonce, which is where the injected fault happens to be. |
| Its p99 at 5,270/s with the stall after that removal, ms | 107 to 132 | 143, one run | |
