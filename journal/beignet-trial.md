# A real Lightning node on `ChannelSigner`

## Question

`ChannelSigner` had run only under our own model of a node. beignet 0.47.15 (`coreyphillips/beignet` at `3a38ebf2`) is the one implementation with taproot channels that we could build.
[The adapter](../examples/beignet-adapter/adapter.js) moves its funding key to `nestsig channel-service`, so the trial also covers the gRPC calls from another language.

beignet's `dist` was compiled with its own `tsc` on Node.js 22.22.3, with `better-sqlite3` and without `rn-electrum-client` and `@number0/iroh`, which the trial does not load. The compiler reported missing type declarations.

```sh
cd examples/beignet-adapter && npm ci && BEIGNET_DIST=DIRECTORY node trial/run.js
```

## Results

The tree was `custody.toml` without replicas, in a debug build of `38dc704d`. The peer was an unmodified beignet over BOLT 8 on loopback, unless noted. Both nodes stored their state in SQLite.

| Case | Result |
|---|---|
| Either side opens, 20 payments in both directions, cooperative close | Both nodes broadcast a valid closing transaction. |
| Force close by the peer, and by the custodian with the coordinator killed | Valid |
| The connection drops at `update_add_htlc`, `commitment_signed`, `revoke_and_ack` or `update_fulfill_htlc`, at either node: 12 cases | Each payment completed. |
| SIGKILL of the node before and after each `SignRemoteCommitment`, `AcceptLocalCommitment` and `Revoke` of a payment in either direction, and around `Reestablish`: 36 crashes | After each, a copy of its database force-closed with a valid signature, and the original went on to pay both ways. |
| SIGKILL of the channel service during 12 payments | Each completed. |
| A signer restarts while the channel is idle, three times | `WatchLostNonces` caused one reconnection each time, and payments went on. |
| A signer restarts between the peer's `commitment_signed` and its handling, and the peer runs the adapter too | The payment completed. |
| The same with the unmodified peer | **Force-closed,** with a valid commitment. beignet retransmits its old partial signature, against the BOLT, and no library can complete that without the nonce. |

At `b599022e`, with `--signer-replicas 3 --group-replicas 2 --coordinators 3`, a signer's replicas share their reservations. Each replica of one signer then restarted at that same point of a payment of
the unmodified peer, and every payment completed **without a reconnection**. The custodian's opening, the three kinds of close, the dropped connections and the killed service passed there too.

At `31f0878e`, in a release build on Node.js 20.20.2, the ten cases without replicas passed again.

The trial checks each broadcast's signature with beignet's own libraries. Bitcoin Core's script interpreter (py-bitcoinkernel 0.1.0a5) then accepted all 47 transactions, and none with an amount that was off by one.

A payment took about 2.0 s, of which the node waited 0.27 s for its six calls to the service. The machine's load average was about 100 on 32 cores, so these are no benchmark.

**Not tested:** a chain or mempool, since funding transactions are synthetic; several channels in one node; splices; beignet's final taproot format, which has separate code; and an approver, since the adapter sends no `description`.

## What the adapter had to solve

| Obstacle | Solution |
|---|---|
| beignet encodes `revoke_and_ack`, with its next nonce, before it stores its state. `Revoke` returns that nonce, and must follow the write. | The message gets a placeholder, and the transport calls `Revoke` and encodes it again. Retransmissions take the same path. |
| Signing is synchronous. | A worker thread holds the connection, and the event loop blocks on each call, so all channels wait for it. |
| A failed call leaves a message unhandled, and later ones depend on it. | The adapter drops all traffic of that peer at once, and reconnects after beignet's handler has returned. |
| beignet also repeats its own old partial signature. | The adapter stores the last sighash, and signs it again under the peer's new nonce. |

The trial found no fault in `ChannelSigner`, and the adapter keeps no nonce, session ID or signature of its own beyond a channel's first nonce.

To see that the crash case can fail, we called `Revoke` directly after `AcceptLocalCommitment`, before beignet's write. After a crash there, the copy had no signature to force-close with. The library's
types cannot prevent that mistake.

One failure was the trial's own. It redialled before the custodian had noticed the disconnection, which beignet ignores. Two unmodified nodes stalled in the same way.
