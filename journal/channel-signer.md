# A library between a channel node and the API

## Problem

A model put a Lightning node on a tree by following the manual. That took 22 rules of order and recovery that nothing checked, and the manual's
reconnection force-closed a healthy channel. `ChannelSigner` keeps those rules in one crate, which Python and a gRPC service wrap.

## Decisions

| Question | Choice | Rejected, by reasoning |
|---|---|---|
| The node and the signer have separate databases | The signer keeps commitments n and n + 1 until `revoke` or `reestablish` says which one the node has stored. | Replacing n on acceptance, as the manual did, leaves a node that crashes before its own write without a signature. |
| A session with an unknown outcome at a reconnection | The request takes its nonce along. `reestablish` announces another, and the retransmission selects one: an identical request repeats the session, and any other abandons it. | Resolving it first, as the prototype did, makes the reconnection wait for a silent signer. Announcing the same nonce again fails once a request binds its nonce. |
| Erasures and releases | They are stored in the channel's record, and go out with its next round trip. `revoke` waits for all. | A background task cannot promise that a signature is erased before its revocation. |
| A dropped future | Each call runs as a task. | Otherwise every `Storage` would have to order a cancelled write before the next. |
| The record | One JSON value per channel, of 1.6 KB on disk. A `Storage` has three methods. | Tables of nonces and sessions need transactions in the interface. |
| `recover` | It makes no call, so a force close works without nestsig. | Cleaning up there costs a call per channel at each start. |

An update has four synced writes and two round trips. It erases both sessions, so it has one call more than `nestsig bench --channel-updates` sends.
The types prove that the signer has stored the next commitment. They cannot prove that the node has stored its own state before `revoke`.
No signer can: a node that has stored its state and one that has not make the same calls. Keeping the previous signature until a later call would only
move that call's precondition, and would leave a revoked commitment publishable on every idle channel.
`secure_delete` clears revoked signatures from SQLite's main file, and its log is truncated every minute.

## Measurements

`benchmarks/run.py channel-signer`: 120,000 channels in one process, `large.toml`, replicated, delayed replies, 4,000 sessions/s. The 95 processes share 32 AMD EPYC
threads without IFMA. Both commits precede the binding of reserved nonces. They ran in turn, and no update failed. Times are in ms, for a whole update.

| | p50 | p99 | Slowest | The process's CPU per update, with the peer's arithmetic |
|---|---|---|---|---|
| `1e25be99`, 20 s | 668, 640, 605 | 1,012, 921, 926 | 1,302 | 1.38, 1.37, 1.34 |
| `4efa761f`, 60 s: the watcher skips the first query of a new reservation | 599, 596, 600 | 914, 851, 863 | 1,291 | 1.37, 1.37, 1.37 |

The skipped query gains about 6%, which is within the first row's range, and the runs differ in length. The guess that this fourth trip through the tree would
dominate was wrong. The machine averaged 25 busy cores, of which the signer's process had 2.7 during updates. The split of the latency was not traced.

At `31f0878e`, one run of 60 s on 24 threads with IFMA had no failure in 119,672 updates, with 104, 211 and 301 ms, 1.25 ms of CPU and 0.8 GB. That machine differs, so it is no ratio.

Opening all channels took 58 to 60 s, recovering their 187 MB 1.2 to 2.1 s, and removing them 14 to 16 s. The peak memory was 1.3 GB, or 11 KB per channel with the
peer's state. A `BTreeMap` with one funding allocates space for eleven, so fundings are now boxed. With 20,000 channels, that lowered the peak from 203 to 121 MB (one run each, dev profile).

## Tests

The first crash test ran one channel per crash point, and took 114 s of CPU. Now run k crashes at point k of every operation, which covers the same 126 points with a quarter of the runs.
It fails with each of six planted bugs: no write after the acceptance, none before a round trip, a revoked signature that stays stored, a session that is not erased,
an early deletion of the current signature, and a new session for a replayed request. Its restarts first came between runs, and could miss every payment, so they now precede one.

[A later trial](beignet-trial.md) ran a Lightning node on the library.
