# One restore of a host reuses a nonce

**Found by** a model, which followed the manual's ceremony (area access).

**Scripts** `restored_host_reuses_nonce`.

**Symptom** A host with a signer and its witness is restored from one snapshot after a reserved nonce has signed. The nonce signs a second message,
which reveals the key. By reading, a dishonest parent can do the same with a pooled nonce.

**Cause** The ceremony's commands created both on one host, and only `config check` objected. The restored signer even detected that it ran as
another process, but kept its nonces and trusted the restored witness.

**Fix** Two rules, because a machine that is restored with its kernel has no evidence of it.

- On each link, a signer asks for the hash of the witness's boot ID, and uses no reply before that one. It refuses a witness with its own.
  `node.test_cluster` turns this off, and only `dev up`, `dev layout` and `init --test-cluster` write that.
- A process that runs under another ID, or whose CPU time has restarted, distrusts its memory before it writes to any connection. A signer erases
  all nonces and a witness all chains. Both take a new seed: otherwise two restores of one snapshot would get the same token and draw the same nonces.

Rejected:

- Erasing after a pause or a clock step too. A live migration would cost all 120,000 reservations, and a restored machine need not show either.
- Refusing by address. A loopback address can be a proxy to another host, and containers of one host have different addresses.
- The machine ID or host name, which differ between containers under one kernel.
- Refusing to start. The signer's other witnesses may be remote, and it learns of a local one only from its answer.

**What remains** A signer and its witness in two virtual machines that are restored together, without evidence, have the state of an execution
that must sign. No rule can tell them apart. A container runtime that gives each container its own boot ID also hides a shared host.

**Cost** A second host per signer, and 34 bytes per link, without a further round trip. A process that is migrated by checkpoint loses its reservations.

**Tests** Both scenarios in `test_restored_host_reuses_nonce.py`, and `restores` in `nestsig-node`. A model reader [repaired the first](../../review-of-ported-tests.md#third-review-scripts-that-no-longer-run-unchanged), which had stopped reaching the signers.
