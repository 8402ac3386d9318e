# Journal

Each entry records one design decision: the problem, the options with their measurements, and what
failed. Its figures are those at the time of the decision. [Performance](../docs/performance.md) has the current ones.

*The peer* is libsecp256k1's flat 30-signer MuSig2 in one thread, without network or storage.
Speed work is measured against `20f7a5f`, the first working version, or against the releases `9d3e81e` and `972cbe9`.
`972cbe9` is the last commit with the examples `link_cost`, `signer_throughput` and `verification_cost`, with `delay_proxy.py`,
and with [twelve benchmark scenarios](held-rate.md) that older entries use.

## Protocol and safety

| Entry | Subject |
|---|---|
| [path-commitment](path-commitment.md) | Why nesting weakens MuSig2, and the commitment that restores it |
| [secret-nonce-storage](secret-nonce-storage.md) | Secret nonces in locked memory |
| [record-nonces](record-nonces.md) | A cipher suite that tolerates a restored machine |
| [witness-failover](witness-failover.md) | When a signer changes its witness |
| [witness-freezes](witness-freezes.md) | A freeze and a policy that outlast a restore |
| [revocations](revocations.md) | Revocations that outlast a restore |
| [failure-reports](failure-reports.md) | Cheap dummy slots that hide the depth of a failure |
| [nonce-reservations](nonce-reservations.md) | Nonces reserved for a counterparty |
| [binding-sign](binding-sign.md) | One trip for a session with a reserved nonce, in place of checks and takeovers |
| [fetch](fetch.md) | Groups rebuild their part of a reservation |
| [substitutes](substitutes.md) | Hedges of sessions with a reserved nonce |
| [reservations-at-risk](reservations-at-risk.md) | Showing a loss before it happens, and listing reservations |
| [replicated-nonces](replicated-nonces.md) | A table of bindings, with which any of three replicas signs a reservation |
| [operating-replicated-signers](operating-replicated-signers.md) | Their configuration, links and cordons, and channels under faults |
| [quota-reconciliation](quota-reconciliation.md) | Listing what the tree holds, in place of a log of cancellations |
| [channel-signer](channel-signer.md) | A library that keeps a channel node's rules of order and recovery |
| [beignet-trial](beignet-trial.md) | That library under a real node, with crashes and restarts |
| [signer-isolation](signer-isolation.md) | What a secret key must trust |
| [client-verification](client-verification.md) | Pinned keys, and verifying a coordinator's answers |
| [api-quotas](api-quotas.md) | What a peer can make the API hold |
| [approver](approver.md) | Limits on wallet spends and channels, against a node that lies |
| [approver-accounting](approver-accounting.md) | What a channel's commitments and splices count |
| [psbt-policy-data](psbt-policy-data.md) | Showing a large transaction to an approver |
| [session-history](session-history.md) | Listing sessions without an index entry for each, and naming the slow node |
| [psbt-version-2](psbt-version-2.md) | Why version 2 is converted around the `bitcoin` crate |
| [psbt-musig](psbt-musig.md) | BIP-373 and recovery paths without a change at the signers |
| [wallet-export](wallet-export.md) | Why `tree export` prints no xpub |
| [installed-trial](installed-trial.md) | Channels, wallets, the approver and the ceremony, tried from installed packages |
| [backup-shares](backup-shares.md) | A signer's backup that no single holder can open |
| [manifest-ceremony](manifest-ceremony.md) | Three commands per owner, and changes that keep an owner's edits |
| [production-environment](production-environment.md) | Revocation, expiry, logging and metrics |

## Speed

| Entry | Subject |
|---|---|
| [cpu-per-session](cpu-per-session.md) | The roofline of a session, and the gain of each change |
| [hints-and-self-verification](hints-and-self-verification.md) | One linear combination for a hinted `R` and the signer's own check |
| [held-rate](held-rate.md) | The held rate, cost and tail latency of `972cbe9`, against `9d3e81e` |
| [doubling-the-held-rate](doubling-the-held-rate.md) | Results against `972cbe9` |
| [channel-update-path](channel-update-path.md) | The store operations and frames of an update, and why fewer are safe |
| [channel-updates](channel-updates.md) | The cost and latency of channel updates |
| [protocol-arithmetic](protocol-arithmetic.md) | The cost of each protocol step |
| [arithmetic-per-session](arithmetic-per-session.md) | The arithmetic's roofline, shorter self-verification and counterparty sessions |
| [vector-arithmetic](vector-arithmetic.md) | The AVX-512 IFMA back end for public data |
| [vector-nonce-generation](vector-nonce-generation.md) | Constant-time `k*G` on that back end |
| [avx2-and-affine-sums](avx2-and-affine-sums.md) | The AVX2 field, and affine sums |
| [link-transport](link-transport.md) | gRPC links directly on `h2` |
| [link-costs](link-costs.md) | Links without HTTP/2 and on several cores; the roofline; allocators |
| [link-bytes](link-bytes.md) | The floor of a session's bytes, compact nonce paths and their security argument |
| [bulk-pacing](bulk-pacing.md) | Why bursts of reservations and releases wait while sessions run |
| [batch-interval](batch-interval.md) | The batch interval, the number of hedges, and batches for channel updates |
| [batch-gathering](batch-gathering.md) | Stragglers and the batches of several parents at a child |
| [fan-out](fan-out.md) | One record of outstanding requests; background aggregation; rejected designs |
| [job-scheduling](job-scheduling.md) | Arithmetic on the I/O thread, on workers or at idle priority |
| [coordinator-io-thread](coordinator-io-thread.md) | 100,000 sessions/s on two coordinators |
| [profile-guided-build](profile-guided-build.md) | A build that fails the constant-time check, and other attempts at a cheaper session |
| [final-speed](final-speed.md) | One machine against `21bc6881`, in runs of full length |
| [other-paths](other-paths.md) | Other clients and stores, copies of a store, and different trees over one fleet |
| [client-interfaces](client-interfaces.md) | The cost of each client interface |
| [multi-machine](multi-machine.md) | Bottlenecks and faults on separate machines |
| [where-the-time-goes](where-the-time-goes.md) | The phases, the shares and the limits of the main job on 60 machines |
| [dividing-60-machines](dividing-60-machines.md) | Five coordinators, the attempts that did not help, and the final runs |

## Availability and storage

| Entry | Subject |
|---|---|
| [store-witness-simulation](store-witness-simulation.md) | Seeds, removed safeguards and the bugs that they found |
| [store-witnesses](store-witnesses.md) | A quorum of witnesses that holds the head of the store's hash chain |
| [store-witness-process](store-witness-process.md) | The store witness's process, file and set-up |
| [store-write-intents](store-write-intents.md) | Telling a fork's unconfirmed records from the confirmed ones |
| [store-postgres-encryption](store-postgres-encryption.md) | Erased signatures in dead rows, WAL and archives |
| [store-chain-rocksdb](store-chain-rocksdb.md) | Links and atomic snapshots in the embedded and the replicated store |
| [hedging](hedging.md) | Hedging policies, replica choice and batch size |
| [shedding](shedding.md) | Moving load away from a slow replica, newest-first pools, and hedges that lose |
| [replica-choice](replica-choice.md) | Which replica issues nonces, stripes, and when nonces are withdrawn |
| [control](control.md) | Admission, blame and hedging as controllers |
| [admission](admission.md) | Rejecting only what has waited, and the choice of the window |
| [coordinator-tasks](coordinator-tasks.md) | The coordinator as tasks, and agreement on a silent child |
| [repeat](repeat.md) | Repeating a reply, and announcing capabilities |
| [packet-loss](packet-loss.md) | Recovering a lost packet in less than 200 ms |
| [short-timeouts](short-timeouts.md) | Keeping throughput when calls expire under overload |
| [client-failover](client-failover.md) | Telling a paused coordinator from a slow session |
| [client-reconciliation](client-reconciliation.md) | One reconciliation step in the client |
| [store-rocksdb](store-rocksdb.md) | The embedded store |
| [store-log-corruption](store-log-corruption.md) | Telling log corruption from a torn tail |
| [store-postgres](store-postgres.md) | The PostgreSQL store |
| [store-chain-postgres](store-chain-postgres.md) | The hash chain, failover and membership on PostgreSQL |
| [replicated-store](replicated-store.md) | The store on Raft |
| [store-growth](store-growth.md) | Latency and memory with 100 million records |
| [store-stalls](store-stalls.md) | Why flushes stalled commits, the Raft log in segment files, and when to shard |
| [rejoin-guard](rejoin-guard.md) | Members that return with an old or empty disk |
| [store-bookmarks](store-bookmarks.md) | Evidence that a store is complete and current |
| [store-answer-after-bookmark](store-answer-after-bookmark.md) | Answering only after evidence exists outside the store |
| [store-generations](store-generations.md) | Checking a store whenever it may have changed |
| [store-accepting-loss](store-accepting-loss.md) | What voids a bookmark |
| [store-round-trips](store-round-trips.md) | Round trips to each store |
| [store-salvage](store-salvage.md) | Backups of a damaged store withhold what they cannot verify |
| [backup-encryption](backup-encryption.md) | Where the key of a backup lives |
| [raft-higher-term-tail](raft-higher-term-tail.md) | An unreleased fix of openraft that concerns the store |
| [store-purge](store-purge.md) | Purges and backups in proportion to changes |
| [store-retention](store-retention.md) | Expiring IDs that carry their time |

## Verification

| Entry | Subject |
|---|---|
| [targets](targets.md) | Every target since `21bc6881`, as met or missed |
| [simulator](simulator.md) | The seeded simulator, and the bugs that it found |
| [fault-harness](fault-harness.md) | The promises checked on real processes |
| [soak](soak.md) | An hour of faults with each process's memory, 10,000 seeds, fuzzing, and a second reading of changed tests |
| [replication-simulation](replication-simulation.md) | The simulation and the model of the replicated store |
| [secret-arithmetic-checks](secret-arithmetic-checks.md) | Taint tracking and limb bounds |
| [secret-arithmetic-review](secret-arithmetic-review.md) | A model's review of the secret arithmetic and the signer |
| [testing-the-table](testing-the-table.md) | A model's review of the table of bindings, its simulation and its mutations |
| [replicas-and-approver-review](replicas-and-approver-review.md) | A second model's review of the table of bindings, and of the store's rejoin, the update path and the approver |
| [independent-check](independent-check.md) | Independent checks of the promises, the docs and the relaxed tests |
| [library-review](library-review.md) | A model's review of library assumptions, authorization and the public contract |
| [independent-review](independent-review.md) | Two models' reviews: the fail-closed fixes and the fan-out; the hints, the coordinator and the transport |
| [review-of-ported-tests](review-of-ported-tests.md) | A model's review of the tests that were ported to store witnesses |
| [ci-duration](ci-duration.md) | Concurrent builds, and scenarios that share cores |
| [crate-layout](crate-layout.md) | The crates of each role and back end |
| [scenario-suite](scenario-suite.md) | One test on real processes for each bug |
| [test-cluster-start-up](test-cluster-start-up.md) | Starting large test clusters |

## Bugs

Each `bugs/AREA/NAME.md` has one bug's finder, cause, fix, cost and tests, as they were when it was written. The README lists
[the open ones](../README.md#known-issues). Each area's page has its recurring causes, grouped by a model, and an index:
[access](bugs/access/README.md), [blame](bugs/blame/README.md), [clients](bugs/clients/README.md), [devices](bugs/devices/README.md), [records](bugs/records/README.md), [reservations](bugs/reservations/README.md), [stores](bugs/stores/README.md).
After adding an entry, run `python3 journal/index_bugs.py`.

| Entry | Subject |
|---|---|
| [cost-of-bug-fixes](cost-of-bug-fixes.md) | Latency and CPU against `8f30687` |
| [document-contradictions](document-contradictions.md) | Statements that disagreed, and which one holds |
| [manual-for-developers](manual-for-developers.md) | A manual divided by reader, its word counts, and how its facts were kept |
| [manual-for-operators](manual-for-operators.md) | Commands in place of the runbook's scripts, and where the manual's details went |
| [release-history](release-history.md) | Every change of each release |
| [open-leads](open-leads.md) | Suspicions that are still to be tried |
| [unlanded-branch](unlanded-branch.md) | What was taken from a branch that CI refused |
| [reservation-suspicions](reservation-suspicions.md), [refuted-suspicions](refuted-suspicions.md) | Suspected bugs, and what became of them |
