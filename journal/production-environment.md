# Revocation, expiry and an ordinary production environment

Faults that operators of comparable services report were tried on `9d3e81e`. Most had one of three
causes: trust was checked only in the handshake, the commands had their own copy of what the node does,
and the log was written on the I/O thread.

## Revocation

| Option | Result |
|---|---|
| CRLs, which rustls verifies | They name certificates, but a thief has a key, and every renewal adds a certificate for it. Revoking needs the offline CA, and a CRL expires. |
| Short lifetimes | They need an online CA, which every owner would have to trust more. |
| Each node lists revoked key hashes | Chosen. An owner can act alone, and the list is in `config.toml`, so it applies even when the TLS files fail to load. The cost: every peer must be told. |

Links, the API, Raft, the approver and clients each own their connections, so closing them in each
owner would have been five implementations. All of them use one stream type, which now fails its reads
and writes once a watcher task rejects the peer. Shutting down a duplicate descriptor would have kept the
I/O path unchanged, but doubles the descriptors, leaves buffered plaintext readable and gives no reason.
The wrapper adds an atomic load per operation, and a waker registration when one is pending. That was
not measured.

TLS 1.3 cannot present a new certificate on an open connection. A link therefore closes and redials once
when its old certificate expires, even after a renewal. Closing it at the renewal instead would have
made every SIGHUP interrupt HTTP calls. With two renewed signers and two renewed witnesses at 300 sessions/s,
all 4,239 sessions around the old expiry were signed within 21 ms, and a reservation stayed live. For the same reason a peer's view of an expiry is stale after a
renewal, so the alert uses that view only for peers without a metric of their own.

## One verifier and one parser

rcgen on ring reads only PKCS #8, while rustls also reads SEC 1 and PKCS #1. The commands now sign through
rustls's key. An unknown issuer is ambiguous, since peers may trust other CAs than the node. `config check`
warns about it. `certificate install` refuses it without `--peer-ca`, because it would overwrite a
certificate that works. Writing to the configured paths created a new risk, a certificate and key in one
file, which it also refuses.

## Logs

`tracing-appender` provides the queue, but the limits need a thread that ends each window anyway. One
limit per call site, as the listener had, let a load balancer's probes hide a certificate error, so the
limit is per error text. Removing only tokio-postgres's debug lines would have left the next library
that prints its input, so all dependencies stop at `warn`.

Tokio's `spawn_blocking` panics when it cannot start a thread, so a reload or a name lookup aborted a
process at its task limit. Handling that error at those two calls missed the others: an idle coordinator
aborted when it measured its disk, and a signer when a burst started a worker. Tokio panics only if its
pool has no thread at all, and otherwise queues the call. Each runtime therefore starts with one blocking
thread and never lets one exit, which covers every call, also in libraries. It costs one idle thread per
runtime. RocksDB still aborts if the limit is reached while it opens.

## Renewed certificates

A node compares the inode and change time of its TLS files every second, and loads them once two checks
agree. inotify misses the swap of a parent's link, which is how Kubernetes updates a volume. Loading at each
handshake would put file reads on the I/O thread, and could take half of a CA bundle for a removed CA,
which closes connections.

## Metrics

A registry of shared counters would put atomics and label lookups into the sans-IO machines, and keep the
series of removed children. The machines still count in plain integers and return a snapshot. The
`prometheus` crate provides the histograms and the encoding. `prometheus-client` would have changed the
exposition format to OpenMetrics.

## Containers

No container engine was available, so the image was never built. These ran once instead:

- `docker-compose config` accepts the Compose file.
- The Containerfile's `cargo build` of `nestsig-signer` succeeds on only the files that `.dockerignore` admits.
- Each service ran in its own network and mount namespace, with the file's command and volumes, as user
  65532 without capabilities, on a read-only root without `/tmp`, and with 8 MiB of locked memory. The
  client signed, and all 18 processes exited with status 0 on SIGTERM.
- Prometheus 2.42 scraped those processes, loaded the alert rules and evaluated the dashboard's 35 queries.
  Grafana did not run.
