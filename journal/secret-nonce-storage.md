# Storing and generating secret nonces

## Problem

A signer holds up to 500,000 nonces in locked memory, where the usual limit is 8 MiB. Worker threads use them while
an incarnation can end at any time. Generation is most of a signer's CPU time.

## Storage

- **32 bytes per nonce.** A slot holds `NonceGen`'s random input, and signing derives `k1` and `k2` again. Storing
  both scalars would halve the number of nonces under the limit.
- **An owning handle per slot**, like a `Box`. With indexes into a table, a worker would need a copy of the secret,
  or an erasure could reuse its slot. A job's result carries its incarnation and is dropped if that has ended.
- **A hash ratchet, not a stream cipher**, draws the inputs. A ChaCha key in memory would reproduce every nonce that
  had been erased.
- **Cancel needs no index.** A reserved nonce's ID starts with a keyed hash of its attempt ID, so a range query finds it.

The `signer_throughput` example peaks at 115 MiB with 500,000 reservations and at 16 MiB without. A full cache of
counterparty keys adds up to 64 MB to that. [nonce-reservations.md](nonce-reservations.md) has the later reductions.

## Scheduling

Non-urgent generation starts after partial signatures were sent, in jobs of 16. A refill smaller than a job waits up to
5 ms for more.

That wait, together with jobs of 32, was measured while the default `k*G` was a batched comb. CPU per partial
signature, one link, no workers, three alternating runs at a load average of 44:

| Requests per frame | At once, µs | Accumulated, µs |
|---|---|---|
| 2 | 101, 84, 74 | 135, 74, 93 |
| 4 | 67, 56, 55 | 63, 46, 48 |
| 8 | 47, 38, 39 | 33, 36, 34 |

The first row is noise. An earlier comparison showed a threefold loss of throughput, because its parent kept a pool of
only 32 nonces and never marked a refill urgent. The default later returned to libsecp256k1, which gains nothing from a
batch, so jobs went back to 16 to halve the delay that one can cause. The wait stays for vector nonce generation, where
its gain was not measured separately.

## Testing a real rollback

A forked copy shares the original's sockets and epoll instance. `nestsig-rollback` replaces each with a new one and keeps
the TLS state, so recorded ciphertext from the witness can be replayed to the copy. One test shows that the copy accepts that
replay for an identical message; without it, the refusals could come from a broken connection.

Seven planted defects each failed at least one of these tests: no compare-and-swap, any head releases a batch, a
digest without the session values, a job's result accepted by the next incarnation, no token in `NonceGen`, no erasure,
and no key pin.
