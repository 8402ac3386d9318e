# Journal

Each entry records one design decision: the problem, the options with their measurements, and what
failed. Its figures are those at the time of the decision. [Performance](../docs/performance.md) and
[scaling](../docs/scaling.md) have the current ones.

*The peer* is libsecp256k1's flat 30-signer MuSig2 in one thread, without network or storage.
`baseline` is the git tag against which speed work is measured.

## Protocol and safety

| Entry | Subject |
|---|---|
| [path-commitment](path-commitment.md) | Why nesting weakens MuSig2, and the commitment that restores it |
| [secret-nonce-storage](secret-nonce-storage.md) | Secret nonces in locked memory |
| [witness-failover](witness-failover.md) | When a signer changes its witness |
| [failure-reports](failure-reports.md) | Cheap dummy slots that hide the depth of a failure |
| [nonce-reservations](nonce-reservations.md) | Nonces reserved for a counterparty |

## Speed

| Entry | Subject |
|---|---|
| [cpu-per-session](cpu-per-session.md) | The roofline of a session, and the gain of each change |
| [protocol-arithmetic](protocol-arithmetic.md) | The cost of each protocol step |
| [vector-arithmetic](vector-arithmetic.md) | The AVX-512 IFMA back end for public data |
| [vector-nonce-generation](vector-nonce-generation.md) | Constant-time `k*G` on that back end |
| [link-transport](link-transport.md) | gRPC links directly on `h2` |
| [job-scheduling](job-scheduling.md) | Arithmetic on the I/O thread, on workers or at idle priority |
| [client-interfaces](client-interfaces.md) | The cost of each client interface |
| [multi-machine](multi-machine.md) | Bottlenecks and faults on separate machines |

## Availability and storage

| Entry | Subject |
|---|---|
| [hedging](hedging.md) | Hedging policies, replica choice and batch size |
| [short-timeouts](short-timeouts.md) | Keeping throughput when calls expire under overload |
| [client-failover](client-failover.md) | Telling a paused coordinator from a slow session |
| [store-rocksdb](store-rocksdb.md) | The embedded store |
| [store-log-corruption](store-log-corruption.md) | Telling log corruption from a torn tail |
| [store-postgres](store-postgres.md) | The PostgreSQL store |
| [replicated-store](replicated-store.md) | The store on Raft |
| [store-growth](store-growth.md) | Latency and memory with 100 million records |
| [rejoin-guard](rejoin-guard.md) | Members that return with an old or empty disk |

## Verification

| Entry | Subject |
|---|---|
| [simulator](simulator.md) | The seeded simulator, and the bugs that it found |
| [fault-harness](fault-harness.md) | The promises checked on real processes |
| [promise-check](promise-check.md) | Independent checks of the promises, the docs and the relaxed tests |
| [independent-review](independent-review.md) | A model's review of library assumptions, authorization and the public contract |
| [test-cluster-start-up](test-cluster-start-up.md) | Starting large test clusters |
