# Nonces reserved for a counterparty

## Problem

A simple taproot channel announces a nonce before the message is known, and may use it months later. The BOLT
recommends deriving that nonce from the commitment number, and otherwise requires storing it. Both let a signer
recreate a secret nonce, and a signer does not trust its parent to ask only once.

## Options

These were decided by argument. Only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| Where the secret is | In memory. A restart loses it, so the channel node completes each commitment on arrival. | Derived or stored: a disk rollback would reuse it. |
| Surviving a failover | Two write-once records, reservation and consumption. All coordinators are one parent. | A mutable state per nonce: every store would need compare-and-swap. |
| A full quota | Refuse | Evicting or expiring: it breaks an idle channel without notice. |
| Finding losses | An epoch per tree, then one query per reservation | A pushed list of IDs: a restarted node no longer has it, and the store has no index by replica. |

Completing on arrival leaves publishable signatures in the store, which is why erasure exists.

## What failed

- **A query made a healthy signer the culprit.** A query that finds a loss cancels the other parts, to free their quota.
  A later session with that nonce then got `nonce_lost` from every child, and blamed the first to answer. The query now
  writes the consumption record with the responsible child before it cancels. Not cancelling was no alternative:
  120,000 lost reservations and their replacements exceed the default quota.
- **A counterparty's part above the group order** was rejected by the parser with no culprit, so a channel node would
  have treated the counterparty's fault as its own bug.

## Finding 120,000 losses

Custody topology, dev profile, from the kill until `NonceWatcher` has returned the IDs. One run each, on a shared
32-core machine.

| Queries in flight | Load average | Leaf restart: first, last | Group restart: first, last | Reserving them |
|---|---|---|---|---|
| 256 | 90 | 0.44 s, 16.5 s | 0.31 s, 11.8 s | 30 s |
| 2,048 | 45 | 0.16 s, 4.0 s | 0.17 s, 3.4 s | 11 s |

Reserving did not change and was 2.7 times faster in the second run, so the load explains most of the difference.
The rest, 1.3 to 1.5 times, is the estimated gain of the concurrency.

## A signer's memory

Three signers and one group, with about 145,000 sessions on distinct channels to fill the key cache. The signer's resident
set includes 31 to 32 MB of shared file pages.

| Version | Reservations | Resident set |
|---|---|---|
| Values in the B-tree, 131,072 cached keys | 490,000 | 204 MB |
| First four changes below | 500,000 | 158.5 MB |
| All changes | 500,000 | 146.5 MB |

Each change's own gain is computed from type sizes, not measured separately.

| Change | Gain | Cost |
|---|---|---|
| Values in a slab, since B-tree nodes are a third empty | 25 MB | One more indirection |
| Signing computes the digest again | 16 MB | Two short hashes per partial signature |
| 122,880 cached keys | 3 MB | Less headroom above 120,000 channels |
| The cache's slots are allocated at once | Unknown: less fragmentation | None |
| The cached funding key is compressed, and its second key is an index | 8 MB | Up to two square roots per attempt, at the coordinator only |
| One B-tree per parent, and a smaller cache key | 4 MB | None |

The wrong guess was the starting figure: the `signer_throughput` example suggested 185 MB, and a real process took 204.
Dropping the hash of the public nonce would save another 16 MB, but the witness's chain must cover the public nonce.

A group keeps each child's uncompressed nonce, and remains the largest process. Trimming the spare capacity of that list,
with the changes above, took it from 705 to 519 MB.

## Replica identity, unrecorded attempts and client limits

Three faults had one cause: a reservation's IDs said nothing about it.

| Fault | Rejected | Chosen |
|---|---|---|
| Removing one address lost another replica's reservations. | A replica ID in a new record version, which older coordinators could not read during an upgrade. Asking every replica, which costs a round trip before each session. | The nonce ID ends with its issuer's replica ID. The stored format is unchanged, and its index is only a hint. |
| A crash between the commit and the record leaked quota for good. | An intent record, which adds a synced write and storage to every reservation. A lease that the parent confirms, which needs another round trip or can lose a recorded reservation. | The attempt IDs of one nonce ID share a keyed hash, and ending the reservation cancels all of them. It costs one deferred 17-byte record per link and reservation. |
| One client could take the whole quota. | A count at the coordinator, which a restart resets and other coordinators do not see. | The attempt ID has a client tag, and signers apply a threshold relative to what is still available. |

An unrecorded nonce still occupies its quota until the client uses or releases the ID, as a recorded one does.
