# Start-up of test clusters

`dev up` must start 50 signers and 250 groups within 20 s, handle 10,000 trees, and let any process
restart on its address while other clusters start. All times are from the dev profile on a shared
32-core machine with a load average of 40 to 180, one to three runs each, so they show only orders
of magnitude. The topologies are random: groups of 2 or 3 children and trees of 3, over 50 signers.

## Enrollment storage

Enrollments are JSON Lines with the full key path per tree. A deduplicated or binary format was
considered and not built: an owner can read and delete a line, and the cost is small.

| 10,000 trees | Cluster on disk | Writing it | `config check` of one signer |
|---|---|---|---|
| over 250 groups | 110 MB | 0.7 s | 0.04 s (543 trees) |
| flat, 5 to 30 signers | 271 MB | 0.8 s | 0.67 s (3,552 trees) |

Loading aggregates each distinct level once. Only keys are synced, from 32 threads; every run writes
the other files again. Neither choice was timed by itself.

## Ports

A port from `bind(0)` is in the ephemeral range, so an outgoing connection can take it while its
process is down. Probing ports below that range races with another `dev up`. Lock files need a
directory that all users share. `dev up` therefore claims blocks of 32 ports below the range with a
UDP socket each, which has the scope of the network namespace and needs no cleanup.

## Handshakes

With 3,000 groups, all of them children of the coordinator, every process was ready after 23 s but no
session succeeded. The first guess, that unsynced files stalled the store's sync, was wrong. `perf`
showed the coordinator's I/O thread spending over 70% of its samples in P-384, for which ring has no
assembly. The 3,000 concurrent handshakes passed their 5 s timeout and started again.

| Change | Result with 3,000 groups |
|---|---|
| None: rcgen generates P-384 keys by default | never signs |
| P-256 certificates | never signs; rustls also prefers P-384 for the key exchange |
| Also X25519 key exchange | ready after 13 s and 93 s in two runs; 200 of 200 sessions signed in each |

The case also showed that `/ready` is not enough, since a coordinator reports ready after a grace
period without some children. `dev up` now also waits until the status call shows no disconnected one.
