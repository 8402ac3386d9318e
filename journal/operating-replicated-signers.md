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
A coordinator that was cut off with its site [recorded such a nonce](bugs/reservations/cut-off-coordinator-records-local-nonce.md) when the site returned.

## One partial signature per public nonce

Sessions through a coordinator rarely send two requests for one nonce, so their captures could hardly show a reuse. `test_replica_rollback_reuses_nonce.py` is the parent itself.
In each round, one replica signs while a second is cut off. The first is then killed, rolled back or cloned, with a snapshot that it cannot notice, and its successor meets only the second.

| Run | Faults | Signing requests | Signed nonces | Of those, sent another request | With two partial signatures |
|---|---|---|---|---|---|
| `NESTSIG_FAULT_COUNT=1002 NESTSIG_FAULT_SEED=7` | 334 kills, 334 rollbacks, 334 clones and 363 further restarts | 376,022 | 11,060 | 11,060 | 0 |
| The merged table, with 168 rounds for each of the seeds 11 to 16 | 336 of each, and 369 further restarts | 387,508 | 11,073 | 11,073 | 0 |

A rollback of the replica together with its witness does reuse nonces, as the security model says. The same file runs that case, to show that the check can fail.
The first version sent a Sign only after a successful Fetch, which spared 38% of the signed nonces a second request. It now also tries every earlier nonce ID.

## Measurements

All runs used one machine with 32 AMD EPYC threads, no IFMA and at most 1% steal time, with the stores on a tmpfs. The layout has three signer replicas, two group replicas,
three coordinators and six store witnesses. *Early* is the table before it was merged, with the hedges of `88bc6737`. *Late* is `4d7f9781`.

### Faults

`--tree custody --rate 4000`, with 120,000 channels. Each fault lasts 4.5 s. The firewall cuts off a process by its group ID and its ports. A site is every third process, and
the client is in none. Losing a site cuts it off before the kill, so that no connection is reset.

| Run | Build | Faults | Missed | Slowest session | Worst second's p99 |
|---|---|---|---|---|---|
| `channel-faults --repeat-count 1`, 200 s | Early | Kill, pause, partition and restart of the busiest signer replica and its witness | 0 | | 72 to 149 ms |
| | | The same for a group and a store witness | 0 | | 49 to 167 ms |
| | | The same for a follower and the leader | 0 | 412 ms in the whole run | 59 to 393 ms |
| `channel-site-loss --repeat-count 1`, 56 s | Early | 3 partitions, 3 losses | **4** | 480 ms | 423 to 450 ms |
| `channel-site-loss --repeat-count 2`, 104 s | Late | 6 partitions, 6 losses | 0 | 430 ms | 324 to 376 ms |

The late run had no local reservation after any fault. The early one did not count them, so it does not prove their role in its misses.

`rolling-restart --tree large` (early) restarted 130 processes in 92 s, and all 120,000 reservations were `live` at the first query. A signer was ready 0.44 to 0.55 s after its start,
and a witness's signers after 0.65 to 0.77 s. On four busy cores, with `custody`, a join took up to 5.6 s, and the first query left 7,748 reservations `unknown` and none `lost`.

`nestsig-faults run --replicas --shared-reservations --channel-updates --rate 100` found no violation in 24,022 sessions and 313 faults, on a busy machine.

### Cost

With delayed replies, `--duration-s 10 --channel-count 20000`, and one run each. These runs are shorter than those of a published rate, and may miss a flush.

| | Build | Local | Shared | Change |
|---|---|---|---|---|
| `custody`: held rate, and the next rate tried | Late | 11,566; 12,229 | 8,750; 9,252 | -24% |
| `custody` at 4,000/s: CPU per session, of which signers and witnesses | Late | 2.67; 0.79; 0.25 ms | 3.57; 1.51; 0.36 ms | +34% |
| The same: p99 of the slowest call | Late | 49 ms | 50 ms | |
| `large` at 4,000/s: CPU per session, of which signers and witnesses | Early | 5.98; 2.82; 0.31 ms | 7.09; 4.36; 0.39 ms | +19% |
| The same: p99 of the slowest call | Early | 95 ms | 184 ms | |

The target was a third of the held rate at most. `custody` meets it. `large` needs 28 of the 32 threads at 4,000/s and does not hold that rate, and its held rate was not searched.
It has three times the signers, so its loss may be higher. On separate machines the added work falls on the two replicas that are otherwise idle, which was not measured.

### Repeated at `c6eabbb3`

On 32 threads with IFMA, one run each. The 24 faults of single processes missed no session, and the slowest took 364 ms, with 8% steal time. The 12 faults of sites missed none, with 400 ms.
The rolling restart of `large` took 86 s and left 120,000 reservations `live`.

The cost, on the machine without IFMA: `custody`, 20,000 channels, alternating runs of 60 s, none with a missed session. Cells have the slowest call's p99 in ms.

| Shared at 8,200/s | Local at 12,300/s | Shared at 7,600/s | Local at 11,400/s |
|---|---|---|---|
| 117, 117, 85 | 430, 338, 241 | 105, 83 | 169, 100.1 |

At two thirds of the rate, shared reservations had the lower p99 in every pair, which supports a cost below a third. But the held rates from runs of 10 s are too high for 60 s on both sides.

### The cost on `large`

Three alternating pairs of 6 s on the machine without IFMA, with 130 processes, 10,000 channels, delayed replies and the stores on a disk. No session was missed.

| Sessions/s | CPU, ms: local; shared | Of which signers | The slowest call's p99, ms: local; shared |
|---|---|---|---|
| 1,500 | 10.4, 10.3, 9.9; 15.1, 15.1, 15.1 | 4.4; 8.7 | 40, 38, 38; 70, 59, 53 |
| 3,000 | 6.8, 7.0, 6.9; 8.3, 8.2, 8.2 | 3.1; 4.8 | 53, 54, 50; 230, 134, 129 |

So one such machine holds between 1,500 and 3,000/s with shared reservations, and over 3,000/s without. The second row's shared runs nearly saturate it, which enlarges their batches.
With 30 signers on one machine, the loss of held rate may well exceed a third. No search was run.
