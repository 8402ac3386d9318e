# Cost of the protocol arithmetic

The hint that this entry rejects was [later adopted](hints-and-self-verification.md). [Arithmetic per session](arithmetic-per-session.md) has the later costs.

In the 30-signer tree, 42 nodes derive the values of every session, so a microsecond in `derive_sessions` is 42 µs per session.

All figures are µs per item on a 32-core Zen 5 virtual machine at a load average of 20 to 40. Its cores switch between two speeds about 1.4
times apart, so compare only within a table. `cargo run --release -p nestsig-musig --example role_costs [library]` prints the per-step
figures; the hint and cache tables come from temporary programs that are not in the repository.

## Lower bound

A participant needs `t*G` before it can hash `b0`, and `b0*R2` before it can hash `c`. That is two dependent curve calls per batch, which is
what `derive_sessions` makes when the key is cached. At depth 4 and batch size 16 it takes 11.3 µs; the top node, with the same two calls and
no path to check, takes 8.4. In a profile, the largest items outside these calls are SHA-256 compression (about 1.9 µs, with midstates) and
parsing and checking the path's 8 points (about 1.2 µs).

Batch size matters more than anything else here: a batch of 1 costs 48 µs, and a batch of 8 costs 11.8 per item.

## Sending `R` as a hint: rejected

The guess was that checking a parent's `R` in one random linear combination would be cheaper than computing it, since the doublings are
shared. The two were timed alternately; the check includes parsing the hint and deriving the weights.

| Batch size | 8 | 16 | 32 | 64 | 128 | 256 |
|---|---|---|---|---|---|---|
| Compute `R1 + b0*R2` | 5.65 | 5.42 | 5.33 | 5.37 | 5.33 | 5.29 |
| Verify the hint | 10.63 | 7.68 | 5.95 | 4.99 | 4.69 | 4.98 |

The check has 384 scalar bits per item instead of 256, and a fixed cost per batch. It loses below 64 items and gains at most 0.6 µs above.
On the library back end it is 1.8 to 1.9 times slower at every size. `derive_sessions` always computes `R`.

## Caching derived keys: kept for both modes

The cache was meant for counterparty keys, which need two key aggregations per channel. It also pays for plain channel keys.

| `derive_keys`, batch size 16 | Channel key | Counterparty key, 3 top-level children |
|---|---|---|
| Miss, including the insertion | 2.9 | 30.7 |
| Hit, 1,024 channels | 0.26 | 0.41 |
| Miss, library back end | 23.5 | 208 |
| 120,000 channels, Zipf, first 240,000 sessions | 0.97 | 10.0 |
| 120,000 channels, Zipf, warm | 0.47 | 0.60 |
| 120,000 channels, uniform, warm | 0.72 | 1.22 |
| 1.2 million channels, uniform | 3.0 | 21.8 |

With `quick_cache`'s default shard count, a full cache of 131,072 keys took 38 MB for channel keys and 75 MB for counterparty keys. Four shards
take 30 MB and 64 MB, presumably because fewer growing vectors leave fewer freed blocks in the heap. The cache key is a full SHA-256 hash: a
parent chooses the selector, and a collision would make a signer sign under a key that its policy did not approve. For a plain channel
key, the stored hash of the child keys and the index serve directly, which halves a hit (0.12 to 0.06 on an idle core).

## Counterparty mode

`b1*R2` is an input of `b0`'s hash, so it cannot be merged with the multiplication by `b0`. Every node pays one more variable-base
multiplication: `derive_sessions` goes from 11.3 to 19.9 µs, or about 360 µs per session over 42 nodes. The counterparty's `R2` is added in the
same curve call. Only the top node needs the tree's own public nonce, and it recovers that by subtraction.

## Storing 32 bytes per secret nonce

A signer keeps `NonceGen`'s random input instead of `k1` and `k2`, which halves the locked memory. The price is deriving both again in `sign`,
which takes 1.05 µs in total. It also binds a nonce to its key: signing with another key derives unrelated scalars.
