# Verifying a coordinator's answers

The example `verification_cost` was last in commit `972cbe9`.

## Problem

A client took every key from a coordinator, and the CLI verified a signature under the key in the same reply. A compromised
coordinator could hand out its own key as a channel or funding key, and then spend what was paid to it.

## What to pin

The tree key gives the channel keys, but not the funding keys, whose extra participant is derived from all top-level keys. The
cluster file therefore pins those. They are already in every invitation.

| Question | Choice | Why |
|---|---|---|
| A reply that does not verify | `outcome_unknown`, repeated elsewhere | One bad coordinator of three then costs time, not a session. |
| A tree that is missing from `trees` | Rejected | A forgotten pin would otherwise be silent. A file without the field keeps working. |
| `get_session` | Unverified, with a verifying variant that takes the request | A record holds only a digest of the message. Storing messages would add up to 4 KiB to each. |
| The funding key in a nonce's status | The reply names its tree and channel | The call has only an ID. The client can then check that the key is one of its own. |

## Cost

`cargo run --release -p nestsig-client --example verification_cost CLUSTER_FILE TREE RATE`, on a shared 32-core AMD EPYC with
AVX-512 IFMA and a load average near 60. Client CPU time per signed session, three alternating runs of 4 s, with channels
skewed over 120,000. At 40,000/s, the busy cluster left up to 21% of the sessions unsigned.

| Batching | Rate | Unverified | Verified |
|---|---|---|---|
| One job per reply batch | 4,000/s | 33 to 37 µs | 79 to 84 µs |
| | 40,000/s | 13 to 14 µs | 37 to 49 µs |
| Replies that arrive during a job share the next (chosen) | 4,000/s | 39 to 40 µs | 85 to 99 µs |
| | 40,000/s | 12 to 14 µs | 25 to 28 µs |

The first design assumed that the coordinator's batches arrive whole, but the stream sends whatever is ready when it is woken.
A delay that fills batches at 4,000/s could save about a tenth of a core, and would add to every session's latency.
