# Operating replicated signers

The [table of bindings](replicated-nonces.md) survives one failure at a time. This entry covers what keeps a deployment from having two: its configuration, links,
readiness and cordons. It also has the measurements on real processes.

## Configuration

Two mistakes remove the redundancy. With a shared index no table forms, which `/ready` shows. With a shared first witness everything works until that witness restarts,
and then every reservation is lost.

| Option | Finds a shared witness |
|---|---|
| An index and two peer addresses | Never |
| Send the witness's pin in the table's frames | At run time, with a change to trusted code |
| Derive the index from the first witness | Yes, but reordering `[[witnesses]]` would silently change the index |
| **An index, and the same list of addresses and witness names at all three** | At start-up, by each process alone |

The chosen form misses lists that differ, and one witness under two names. `config check` with several files and `cordon` compare the pins.
A backup has its replica's index, so `backup restore` takes the index of the address that it replaces. A copy at an unlisted address gets no table, because it would displace a running member.

A fourth replica could form a second table with two more, which is safe, but adds no tolerated failure for a given reservation. `dev up` gives it a quota of 0 instead.

The first assignment of witnesses in `dev up`, two per process in turn, gave replicas 0 and 2 the same first witness. Distinct witnesses are not enough either: a machine or site with
one replica and another replica's witness is two failures. The layout therefore prefers a witness on no sibling's host, and in the replica's own site.
Three sites also need six store witnesses, since four or five have no quorum without the site that has two.

## Links

A signer's own name already identified its owner, for `freeze` and `cordon`. Those commands use gRPC and nodes negotiate the stream transport, so the transport tells the two apart,
and the commands of 21bc6881 keep working. A port or a certificate for replicas would have added a setting to every deployment.

Replicas do not pin each other. A pin would make each key rotation an edit at two other replicas, and the frames' HMAC already excludes a holder of only the TLS key.

Adding or removing `[replication]` needs a restart, and a reload only warns. The access policy therefore follows the running table, not the file. Otherwise a
reload after a pause would close the links of a table that is still in use.

## Readiness and cordons

A replica is ready with the table, its first witness and one responsive peer. Requiring both peers would make all three unready when one stops. Parents do not use readiness,
so an unready replica still serves ordinary sessions, and the body of `/ready` says so.

`cordon` first records the cordon, and then asks both peers directly whether they are members and uncordoned. Of two concurrent commands, at most one succeeds.
The replica's own count of responsive peers was not enough: idle links carry nothing, so it misses a paused peer for 3 s, and it says nothing about the link between the peers.
Delaying the exit after SIGTERM was rejected, since a supervisor then sends SIGKILL.

## A returning site issued local nonces

The first run with lost sites missed 4 of 224,000 sessions, 3 of them `nonce_lost`. The explanation came from reading the code: a returning site's parents reach their own site's
replica first. It had been without the table for over 1 s, so it issued local nonces, which the next fault lost. The wrong guess in the design was that a parent asks a replica without
the table only if no sibling has it. Two tests in the simulator reproduce this with one local nonce each.

Now a replica refuses while a peer reports the table. If none does, it dials them at once, and each request waits 500 ms for one. That delays reservations only after two failures,
or while an owner adds `[replication]`. A shorter wait that starts with the first request would be cheaper then, but needs a second timeout to end the local mode.
One case remains: a coordinator that is cut off with its site gets a local nonce for a call in progress, and records it if the site returns before that call's deadline.

## One partial signature per public nonce

Sessions through a coordinator rarely send two requests for one nonce, so their captures could hardly show a reuse. `test_replica_rollback_reuses_nonce.py` is the parent itself.
In each round, one replica signs while a second is cut off. The first is then killed, rolled back or cloned, with a snapshot that it cannot notice, and its successor meets only the second.

| Run | Faults | Signing requests | Signed nonces | Of those, sent another request | With two partial signatures |
|---|---|---|---|---|---|
| `NESTSIG_FAULT_COUNT=1002 NESTSIG_FAULT_SEED=7` | 334 kills, 334 rollbacks, 334 clones and 363 further restarts | 376,022 | 11,060 | 11,060 | 0 |

A rollback of the replica together with its witness does reuse nonces, as the security model says. The same file runs that case, to show that the check can fail.
The first version sent a Sign only after a successful Fetch, which spared 38% of the signed nonces a second request. It now also tries every earlier nonce ID.
