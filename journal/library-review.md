# Review of library assumptions, authorization and the public contract

A model that wrote none of the code read it against the sources of its libraries and against the
protocol, then used a running cluster with curl and the command line. It is not an external audit.

## Defects found and fixed

| Defect | Evidence | Fix |
|---|---|---|
| Any authorized parent could name any enrolled tree. | With `pair = [b, c]` and a second tree `[b, c]`, the group's TLS key alone obtained a valid signature of the second tree, outside the real coordinator and its records. | An enrollment names its `parent`, and others are refused. |
| A rustls 0.23.49 server ranks key exchange groups itself. | With X25519 listed first, the handshake still used P-384. | P-384 is not offered. |
| Tokio allows a task 128 socket operations per poll, and one task polls all links of a node. | See the next section. | Links wait in a FIFO queue. |
| h2 charges each buffered DATA frame under 256 bytes to a budget of half the window. | 40,000 small frames to a paused node closed the link, at 15% of its queue limit. The test first passed, because a new socket's receive buffer is too small to hold them. | The budget equals the queue limit. |
| The backup of a replicated member held only what that member had applied. | Read in the code; the manual left the check to the operator. | `store backup --config` waits for a barrier entry. |
| PostgreSQL was accepted with `full_page_writes = off`. | Its manual compares the risk to `fsync = off`. | Refused, even on a file system that cannot tear pages. |
| Reports sealed to a group's own auditor were discarded. | No command could create the key or read a report. | The recorded culprit has a `sealed_report` for `nestsig audit open`. Logging it instead would be neither durable nor tied to a session. |
| HTTP bodies were parsed before authorization. | A signer's certificate got 200 for an empty batch and 400 for bad JSON. | The identity is checked first. |
| `scripts/check-install` failed. | It packaged an example crate that has a path dependency. | It skips unpublished crates. |

## A coordinator with 3,000 children

`dev up` with 3,000 groups and 10,000 trees, in the dev profile, on 16 cores shared with other work.

| Build | Load average | Ready after | Links that the coordinator lost |
|---|---|---|---|
| X25519, 64 concurrent dials | 65 | 21 s | 1,493 |
| | 151 | not within 100 s | 22,222 |
| | 221 | not within 45 s | 7,243 |
| Also FIFO polling | 178 | 32 s | 0 |
| | 213 | 27 s | 2 |

Handshakes were the first guess, but once they were cheap and bounded, 99% of the losses were
keepalive timeouts. Polls beyond the budget returned nothing and scheduled their links again in
another order, so some links were not served for 3 s, and each reconnection added work. The dial
limit was not measured by itself. Disabling the budget was rejected, because a peer that never stops
sending could then occupy the thread.

## Checked without a finding

| Subject | Checked |
|---|---|
| Secret nonces | Each rule against the signer, the witness and `parents`: removal before any check, the inputs of the batch digest, compare-and-swap, replayed replies, and jobs that outlive their incarnation. |
| Identities | Links, witnesses, the store and the approver compare the certificate's name with a list. Witnesses are pinned. The CA takes only the public key from a request, and a signer's certificate has no host. |
| Logs | At `NESTSIG_LOG=trace`, no log held the audit key, an age identity or a PEM key. |
| RocksDB 11.8 | Recovery and checkpoints flush, and the live log is not tracked in the manifest, as the watermark assumes. |
| openraft 0.10.2 | The storage contract. It warns of stale reads if neither applied entries nor the commit index are synced, as here. A restarted leader starts a new term, so reads wait for its first entry; a test now reverts all three record databases. |
| tokio-postgres 0.7.19 | A statement returns only at `ReadyForQuery`, after its commit. A read-only standby is rejected. |
| tonic 0.14, hpke 0.15 | The panic on malformed status details is filtered. Short ciphertexts and small-order keys are errors. |
| BIPs 327, 328, 340, 341 | `NonceGen`, `KeyAgg`, tweaks, infinity and the xpub, against the text of BIPs 327 and 328 and BIP-341's tweak function. BIP-340 verification is libsecp256k1's. A signer does not verify its own partial signature, which BIP-327 recommends against computation faults. |
| Public contract | About 45 HTTP requests, every topology error, restarts of one process and of the same directory, `bench` and `dev fault`. The dashboard's and alerts' metrics exist, and `systemd-analyze verify` accepts the units. |
| Previously untested | A panic aborts a build that unwinds, Bash completes commands, and a coordinator migrates to PostgreSQL and survives its crash. |

## Left as it is

- TOML files may start with a byte order mark. In JSON and PEM files it is an error that names the
  file, but not the mark.
- Any holder of a certificate can occupy API connections, up to the listener's limit.
- Completions for shells other than Bash are generated, but were not loaded into those shells.

## Second review

Another model compared the code with parts of h2 0.4.21, hyper 1.13, tonic 0.14.11, rustls 0.23.49,
tokio-postgres 0.7.19, PostgreSQL's `syncrep.c` (9.6) and `RecordTransactionCommit`, and the four
BIPs. Each defect has a test that failed before its fix; the server was PostgreSQL 15.

| Defect | Evidence | Fix |
|---|---|---|
| A PostgreSQL transaction waits for the standby only if it writes, so a former primary still answers reads. | After a promotion, a linearizable read reported a recorded key as absent. | With synchronous standbys, such a read commits the barrier. |
| tokio-postgres applies `connect_timeout` only to the TCP connection. | With a first host that accepts but never answers, the primary after it was not reached. | The store tries each host under its own timeout. Racing them was rejected, since a fast former primary could win. |
| A backend that waits for a lock does not notice a disconnection. | Under the lock that `VACUUM FULL` takes, a timed-out insert held its connection slot 90 s later. | `lock_timeout` equals the store's timeout. |
| h2 allows 20 streams that are reset before the server accepts them. | 100 calls cancelled during a pause closed the API connection with `too_many_resets`. | The limit equals the stream limit. |

The first fix adds a settings query to the lookup of a counterparty session, and a replicated commit
if there are standbys. Ordinary sessions pay that only when their lookup is merged with such a read.
The cost was not measured.

No mismatch was found in rustls's key updates, validity and key checks, in tonic's reconnection, or
in `GetSessionValues`, `Sign`, `PartialSigAgg`, the BIP-340 challenge and the tweaks.

Read in the sources, not reproduced, and left as it is:

- The replication server and the example approver keep the limit of 20 resets. Their clients
  reconnect on the next call.
- hyper does not expose h2's budget for small DATA frames, so the API documents it as a limit.
- The wait for a standby has no timeout. While no standby answers, timed-out connections keep their slots.

## Third review

A third model compared the readiness check and the apply queue with the source of openraft 0.10.2.

| Defect | Evidence | Fix |
|---|---|---|
| One sample without a leader discarded the lag measurement, so the next one had to complete before readiness expired. | With a timeout of 4 s, a follower that had no leader for 1 s and then a lag of 3.5 s became unready. The test failed before the fix. | A ready member keeps the measurement. It also keeps it while `cluster_committed` is `None`, which `try_commit_quorum_accepted` allows at the start of a term. |

The queue itself is small. An apply command holds two log IDs and a list of responders, but no entry,
so 262,144 of them take about 20 MiB by calculation. An idle single member becomes ready after a restart.

Reproduced once each with a blocked state machine, documented, and left as it is:

- openraft's worker collects the whole range of one command in memory (`sm/worker/reader.rs`), and a
  restart turns the backlog into one command. With 3,000 unapplied entries of 20 records, it read
  16 MB in one call. The longer queue allows 256 times the former backlog. A lazy `entries_stream`
  would not help; a bound needs the state machine to read the log itself.
- Elections and `transfer_leadership` compare logs, not applied positions. A stopping leader
  transferred to a member with 1,500 unapplied entries. An insert took 655 ms, until that member had
  transferred leadership again.

RocksDB's options and purge, the TLS configuration, the replication transport's message limits,
PostgreSQL's durability checks, and the BIP-32, 86, 327, 328 and 341 tweaks were read without a
finding. They were not compared with their sources again.

## Fourth review

A fourth model read parts of RocksDB 11.8.1 (`version_builder.cc`, `log_reader.cc`, `options.h`), hyper
1.13.1, tonic 0.14.11, rustls 0.23.49 with webpki, tokio-postgres 0.7.19, third-party copies of
PostgreSQL's `syncrep.c` and table rewrite, and BIPs 32, 86, 327, 328, 340 and 341. Each row has a test.

| Defect | Evidence | Fix |
|---|---|---|
| With `max_open_files` set, RocksDB checks only 16 table files at start-up. The earlier test had fewer. | A store of 40 files started without one. After its manifest was truncated within a compaction's record, start-up deleted that compaction's output, the only copy of a record. | The read-only open compares the size of every file with the manifest. |
| The manifest shares the log's reader, and its endless loop at a "recyclable" type. | With one flipped bit, start-up had not returned after 19 s. | The types are checked first. |
| hyper's keepalive starts after the HTTP/2 preface, and its HTTP/1.1 timeout ends with the header. | Connections that stopped within the preface or the body outlived the documented 40 s and 300 s. | Both reads have a timeout. |
| PostgreSQL replaces a synchronous standby that disconnects, also if it was promoted. | With two standbys, both primaries acknowledged different values for one key. The manual promised timeouts. | The manual requires stopping the primary first. The store does not detect this. |
| `VACUUM FULL` copies recently dead rows. | An erased value stayed in the table while an older snapshot was open. | Documented. |

No mismatch was found in the BIPs' derivation, tweaks, aggregation, nonces and signing equations.

Read in the sources, not reproduced, and left as it is:

- RocksDB skips the rest of a manifest block at a zeroed header. That could hide a flush if the next
  block starts with a whole record and no later record refers to the lost file.
- The replication server and the example approver have no timeout for the preface.
- hyper's keepalive timeout only queues a GOAWAY, which a full send buffer may delay.
- rustls ignores the validity period of a trusted CA certificate.
- tokio-postgres rejects `sslmode=verify-full`, naming the option. The addresses of one host name share
  that host's timeout.
