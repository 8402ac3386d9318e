# Running on many machines

All figures here are from `972cbe9` or earlier, and [the last section](#the-figures-published-with-972cbe9) has the hardware and that
release's results. [Admission](admission.md), [the batch interval](batch-interval.md) and [the fan-out](fan-out.md) were redesigned since.

Most runs here are single runs of 6 to
60 s on successive sets of shared virtual machines, whose speed changed by more than most code changes did.
They show where the limits are, and only the large differences are significant.

## 40,000 sessions/s

| Set | Signer, group replicas | Change | Signed/s | p50, p99 ms |
|---|---|---|---|---|
| 1 | 1, 1 | | 30,500 | overloaded |
| 1 | 1, 1 | Vector nonce generation, as in all rows below | 26,400 | overloaded |
| 1 | 1, 2 | | all | 74, 257 |
| 1 | 1, 4 | | all | 59, 99 |
| 1 | 1, 4 | Batches of 3 ms instead of 8 | all | 65, 165 |
| 2 | 1, 4 | A later commit, with batches of 12 ms | all; 99.96% | 89, 289; 118, 834 |
| 2 | 2, 4 | | all | 69, 126; 70, 135 |
| 2 | 2, 4 | No worker threads in groups and signers | all | 77, 142 |
| 2 | 2, 4 | Batches of 6 ms | all | 62, 101 |
| 2 | 2, 4 | Batches of 4 ms | all | 74, 141 |
| 2 | 2, 4 | A later commit, with smaller verification jobs; batches of 6, 4 and 2.5 ms | all | 59, 196; 62, 152; 119, 334 |

**The first guess, signer CPU, was wrong.** Vector nonce generation cut it to a third and gained nothing. Queue
lengths, sampled from every process each 50 ms, showed requests that a lowest-level group had sent and its
signers had not received. Plain TCP from one machine to four then reached 207 MB/s. On another machine, 88 MB/s
already queued for 0.5 to 1 s. Such a group must send 165 MB/s.

Compressed points and omitting the digests that a signer recomputes would shorten its request by 37%. That was not
built: it costs each signer eight square roots per session, and replicas divide the traffic without a new format.

**The second set had CPU steal of up to 46%.** One unreplicated signer on such a machine delayed every session,
and a hedge reaches the same signer. A second replica of each signer removed most of that tail.

**Verification jobs.** The coordinator verified up to 128 signatures in one job, about 6 ms, while other workers
were idle. Jobs now have 32. The p50 fell by 3 and by 12 ms in the two comparable pairs above, which also differ by
other commits, so the gain of this change alone is not established.

**Store operations formed a convoy.** A first 10-minute run was abandoned because recording took 36 to 66 ms,
and later 69 to 106 ms, with syncs of 1 ms. A member's four pending operations were applied together and completed
together, so replication and application alternated instead of overlapping. A member now has up to 16 pending, and
pauses 0.5 ms for each, which spaces them evenly at any latency. After a rolling upgrade under the same load,
recording took 28 to 54 ms. These times are queue lengths divided by the rate.

Records were not sharded: one store kept up with 40,000 sessions/s for 10 minutes. Its latency still grew in that
run, and the leader once transferred leadership because it lagged, which led to [prefetched lookups](store-growth.md).

## A distant site

With BBR, the default of these machines, a run of 40 s had a p99 of 269 ms. Most seconds were below 125 ms, but the
first was at 453 ms, and six others between 146 and 295 ms. With CUBIC at both ends of the long link, no second
but the first exceeded 125 ms in 60 s. BBR's pacing and its periodic window reduction are the likely cause.

Making CUBIC the system default of every machine was a mistake. It also changed the tunnels that carry these
machines' traffic, and the p50 at 40,000 sessions/s was 127 ms afterwards. That set was discarded.

The result did not reproduce on the second set, with a later commit: the p99 was 404 ms, and 253 ms with shorter
batches. Two unreplicated signers were on machines that had shown over 40% steal, but the two commits were not run
alternately.

A third set had one core per signer and two per group. Every run started idle, had 1.00 attempts per
session, and had a p99 of 268 to 432 ms in its first second.

| Batch interval | Long link | p50, ms | p99, ms | p99 of a typical second, ms |
|---|---|---|---|---|
| 12 ms | BBR | 123 | 189 | 139 |
| 4 ms | BBR | 116 | 188 | 138 |
| 6 ms | CUBIC | 122 | 169 | 143 |

A further run with CUBIC had 147 ms in a typical second, and up to 341 ms in its last 30 s. Steal
reached 18%, so CUBIC's gain is not established here. The batch interval had treated distance as
congestion; it now subtracts the minimum latency. Through a delaying proxy on one machine, p99 was
116 ms, so the service itself has not regressed.

A guess about the slow first second was wrong: urgent refills fill only half of a pool, which seemed too little for
a long round trip. Exempting the round trip changed nothing. Through the proxy, a cold start had 570 and 656 sessions
above 140 ms, against 592 and 601, all in its first 200 ms.

When the site was cut off, 517 of 45,150 failures named `regions` instead of `regions/west`. All expired just
after the link returned: the first successful probe erased the diagnosis while the queue was still draining. The
single-machine fault harness found the same bug, and a queue now keeps its recent causes.

## A coordinator without its tree

The first fault run had 8,183 failed sessions of 1,920,950, and no other violation. All came from one fault: a
coordinator was cut off from every group, but not from the client or the store. It answered heartbeats, so the
client waited, and it recorded failures for sessions that both other coordinators could have signed.

| Option | Assessment |
|---|---|
| The coordinator reports itself unavailable | It cannot tell this fault from a dead subtree, in which every coordinator would do so, also for other trees. |
| Coordinators forward sessions to each other | It would also cover plain HTTP clients, but needs a new protocol. |
| The client repeats a session once, after half of its timeout | Chosen. During a real outage the repeat waits for nonces like the original, and starts no attempt. |

That run also missed two cases: no one-way partition hit the leader, and preallocated log space hid 15 s of a full
disk on two of three members. The second run repeated the schedule and appended those cases. A slow
machine replacement delayed two of them beyond its end, so they ran under separate loads.

## Unsynced deployment files

In one power-loss run, no coordinator came back, and its logs were not kept. The node directories had
been copied without a sync, and on such a machine a power loss emptied files that were 200 s old. With
a sync after the copy, all eight restarts after a power loss succeeded.

## From 112 machines to 60

Release 0.1.0 held 40,000 sessions/s for 10 minutes on 112 machines, without slow leaves, with vector nonce generation
and batches of 6 ms, at a p50 of 71 ms and a p99 of 190 ms. The next target was the same rate with slow leaves and
default settings on 60 machines and 220 cores, at no more than twice the p99 of 4,000 sessions/s without faults.

A first trial used 59043e1 with vector nonce generation on 58 machines, with one signer replica and two group
replicas. The round trip was about 4 ms, and steal reached 22%.

| Offered/s | Set-up | p50, p99 ms |
|---|---|---|
| 4,000 | No fault; delayed replies; held requests | 39, 76; 40, 59; 48, 172 |
| 40,000 | Delayed replies, six runs, all signed | 85 to 134, 149 to 543 |
| 60,000 | | 56,000 signed/s |
| 40,000 | No fault, batches of 4 ms | 87, 187; 99, 212 |
| 40,000 | No worker threads | 35,000 signed/s |
| 40,000 | Reno instead of BBR on the inner links | No clear gain |
| 40,000; 60,000 | 2 signer and 4 group replicas, two processes per machine, all signed | 118, 205; 180, 352 |
| 4,000; 20,000; 40,000 | 9d3e81e | 36, 55; 64, 111; 27,000 signed/s |

The I/O threads of coordinators and groups used half a core, and a signer about one core. All later runs were on the
60 machines of [the last section](#the-figures-published-with-972cbe9). These had 40,000 sessions/s and delayed replies:

| Commit | Signer, group replicas | Attempts per session | p50, p99 ms |
|---|---|---|---|
| f4efb21 | 1, 2 | 1.19 | 100, 243 |
| f4efb21 | 2, 4 | 1.16; 1.17 | 91, 202; 86, 156 |
| 9b84d5c | 1, 2 | 1.26 | 124, 254 |
| 9b84d5c | 2, 4 | 1.28 | 99, 170 |
| 9b84d5c, `--hedging off` | 2, 4 | 1.00 | 97, 151; without the fault 101, 173 |

In one more run of f4efb21, a step from 4,000 to 40,000 sessions/s had 25,178 calls rejected, with the first
two seconds affected most. The signing stage's limit was 689 calls.

**The 10-minute run missed the ratio**, with a p99 of 227 ms against 95 ms. That reference was itself slow: other
runs of that layout at 4,000 sessions/s had 53 to 83 ms. The slow leaves are not the cause, since removing them gained nothing. The p50
alone is about three times that of 4,000 sessions/s. No sampled thread was saturated, but the median machine was only
about 40% idle, the tunnels took 0.4 to 0.8 of a core on each, and four machines had over 15% steal. Queueing at each
of the sequential hops is the likely cause; it was not isolated. A fifth of the attempts at this rate are hedges
that gain nothing with delayed replies, which remains open. So does a rejection below capacity: with held requests,
832ee2c rejected 0.6% of 50,000 sessions/s, all in the first second after being idle, and then signed all of 60,000.

## Held requests inflated the median

With two replicas of each group, held requests had a p99 near the full delay. `nestsig_child_latency_seconds` showed
why: a replica's median swung between 17 and 189 ms, against 18 to 28 ms with delayed replies. A replica that gets no
new requests for a while delivers only held replies, and each raises the estimate by 1/64. The tree then seemed to
have no spare capacity, and hedges were late and single. The first guess, that the threshold for spare capacity was too
strict, gained little. Excluding stalled replies from the samples fixed it.

Each entry is the p99 in ms without and with the fault, in alternating runs at 4,000 sessions/s:

| Fault | Commit | Pairs | Attempts per session |
|---|---|---|---|
| Held requests | 5599a18 | 67, 283; 75, 280; 68, 278 | 1.36 |
| | 9b84d5c, a wider threshold | 57, 221; 66, 243; 57, 276 | 1.51 |
| | 9b84d5c, one replica per group | 60, 117 and 110 | 1.78 |
| | 832ee2c, without stalled samples | 63, 136; 61, 132; 78, 132 | 1.82 |
| | The same, with the client on two cores, partly beside another load | 86, 147; 76, 218; 105, 189 | 1.82 |
| Pauses, two signer replicas | 5599a18 | 68, 216; 54, 168; 99, 179 | 1.14 |
| | 9b84d5c | 61, 174; 58, 161; 81, 140 | 1.28 |
| | 832ee2c | 75, 140; 75, 165; 69, 144 | 1.24 |
| Delayed replies | 9d3e81e | 59, 145; 89, 162; 80, 177 | 1.37 |
| | 5599a18 | 67, 105; 75, 61; 68, 63 | 1.02 |
| | 832ee2c | 63, 61; 61, 62; 78, 81 | 1.02 |
| Delayed replies, reserved nonces | 5599a18 | 93, 99; 124, 103; 97, 105 | 1.00 |
| Late approver on each signer's machine | 5599a18 | 91, 106; 86, 103; 92, 88 | 1.03 |
| 1% packet loss from each signer | 9d3e81e | 58, 372; 55, 246; 67, 244 | 1.16 |
| | 5599a18 | 62, 62; 70, 66; 72, 73 | 1.02 |

## Rejections after an election

The fault run of b48b643 had one violation, of `availability`: 15 calls were rejected in the second after the leader
stopped receiving. The election left 742 calls in the recording stage, whose limit was 679. Nine other leader
changes rejected nothing. Admission control was then changed to tolerate the backlog at the end of an outage. On
9b84d5c, eight partitions of coordinators, six of them of the leader, left all 299,894 sessions signed within 462 ms.

## The distant site again

With delayed replies, 9b84d5c had a p99 of 291, 148 and 238 ms in runs of 12, 20 and 10 s, against 57 to 67 ms without
the distance. The first of them began as the distance was added, and the third followed held requests. Their first
seconds had a p99 of 378 and 359 ms, and no later second exceeded 174 ms. The first 4 s of 832ee2c after the distance was added
had 331 ms. These runs kept the machines' default congestion control.

## The figures published with 972cbe9

These were the manual's figures at that release, for [`large.toml`](../topologies/large.toml) with three replicated coordinators, 1.2 million channels
and default settings, on 60 machines with 218 cores. Every signature was verified.

| Machines | Cores each | Processes on each |
|---|---|---|
| 3 | 8 | One coordinator |
| 4 | 2 | One witness |
| 22 | 4 | One or two group replicas |
| 30 | 3 | One or two signer replicas |
| 1 | 8 | The load generator |

They were shared AMD Zen 5 virtual machines with AVX-512 IFMA and Linux 7.3, running a release build with
`fault-injection`. Traffic crossed software tunnels on the same cores, with an idle round trip of about 3 ms. Under
load, CPU steal was 2% on the median machine and 46% on the worst. Speed varies between such machines and between
runs, so compare only figures within one table.

Slow leaves follow one of [two models](../docs/testing.md#fault-injection). With *delayed replies*, every signer sends 1% of its
replies 250 ms late. With *held requests*, it holds 1% of its requests for 250 ms before it signs them.

### Ten minutes at 40,000 sessions/s

```sh
nestsig dev layout --topology topologies/large.toml --output-dir layout --hosts "$HOSTS" \
    --coordinators 3 --witnesses 4 --group-replicas 4 --signer-replicas 2
for signer in $SIGNERS; do
    nestsig dev fault --cluster layout/client/cluster.json --node "$signer" slow --probability 0.01 --delay-ms 250
done
nestsig bench --cluster layout/client/cluster.json --tree large --rate 40000 --duration-s 600 --channels 1200000
```

`HOSTS` lists a machine for each process. [Start the hosts](../docs/test-clusters.md#several-machines) after the first command.

Commit 9b84d5c, with the reference run just before the long one:

| Sessions/s | Slow leaves | Duration | Sessions | Unsigned or past 2 s | Attempts per session | p50 | p99 | Maximum |
|---|---|---|---|---|---|---|---|---|
| 4,000 | None | 15 s | 60,087 | 0 | 1.03 | 37 ms | 95 ms | 177 ms |
| 40,000 | Delayed replies | 600 s | 24,007,924 | 0 | 1.26 | 107 ms | 227 ms | 629 ms |

**The p99 is 2.4 times the reference, which misses the target of 2.** Other runs of the reference had 53 to 83 ms, which
would make it 2.7 to 4.3 times. The load causes the difference, and not the delayed replies. Latency did not drift:
in each minute, the median second had a p99 of 181 to 228 ms. With held requests, p99 at this rate is 446 ms in the
short run below.

### Highest rate

These are single runs of 8 s on the same layout, with commit 832ee2c, and with the previous release, 9d3e81e, in between.
An entry is the p50 and p99 in ms, or the share of calls that were rejected as `overloaded`. Every other call was
signed within 2 s. A run this short does not show that a rate can be sustained.

| Offered sessions/s | Delayed replies | Held requests | 9d3e81e, delayed replies |
|---|---|---|---|
| 20,000 | 73, 119 | 119, 363 | 138, 427 |
| 30,000 | | 151, 384 | 14% rejected |
| 40,000 | 115, 229 | 212, 446 | 33% rejected |
| 50,000 | 156, 309 | 0.6% rejected | |
| 60,000 | 206, 417 | 346, 640 | |
| 70,000 | 311, 681 | 1.6% rejected | |
| 80,000 | 0.4% rejected | 15% rejected | |
| 90,000 | 21% rejected | | |

Each run starts from idle. With held requests at 50,000 and 70,000 sessions/s, all rejections were in the first second.

On one machine, `benchmarks/run.py cores replicas` measured capacity against the number of cores and replicas. Those
scenarios were last in `972cbe9`.

### Faults

Commit b48b643 ran 4,000 sessions/s with delayed replies for 430 s, with two replicas of each signer and group.
The faults came one at a time. Most lasted 5 to 7 s, the full disk 16 s, and the replacement a minute.

| Fault | Slowest signed session, ms |
|---|---|
| Power loss on one replica of every signer at once, on a group, on a witness | 435 |
| Power loss on each coordinator in turn, twice on the leader | 360 |
| The leader is killed, and restarts from an old disk | 134 |
| The leader's machine is destroyed, and replaced with an empty disk | 450 |
| Full and one-way partitions of each coordinator, each kind also of the leader | 520 |
| A full and a one-way partition of one replica of every signer | 292 |
| A one-way partition of one replica of every group and of two witnesses | 842 |
| A coordinator is cut off from all groups, but not from clients or the store | 1,134 |
| 1% packet loss from every machine; 20% from one replica of every signer | 83; 351 |
| Each coordinator's disk in turn is limited to 20 operations/s | 552 |
| The leader's disk is full | 186 |

Of 1,719,983 sessions, **15 were rejected as `overloaded`**, just after the leader had stopped receiving. All others were
signed within 2 s. Commit 832ee2c has newer admission control, and ran only seven partitions: five of the leader,
one of a replica of every signer, and one of a coordinator from all groups. It signed all 280,370 sessions within 1,134 ms.

A [lookup afterwards](../tests/nestsig-faults/README.md#another-deployment) returned the same signature for each signed session, and no record
for a rejected one. The signers' captures, with 53 million partial signatures, show no reused nonce. The new coordinator
copied 1.65 million records in 17 s. Only the [client libraries](../docs/clients.md#failover) mask a coordinator that is cut
off from the tree.

### 80 ms to one subtree

The subtree `west` and its two witnesses were 80 ms away. Commit 832ee2c ran 4,000 sessions/s with one replica of each
signer and two of each group.

| Round trip to `west` | Delayed replies: p50, p99 ms | Held requests: p50, p99 ms |
|---|---|---|
| 3 ms, median of three runs of 6 s | 41, 62 | 49, 132 |
| 80 ms, one run of 40 s and one of 10 s | 115, 162 | 116, 360 |

The target is that the distance adds at most 1.3 round trips to the p99. With delayed replies it adds 1.25, a margin
that is within these machines' noise. The run excludes the first 4 s after the distance was added, whose p99 was 331 ms.
**With held requests it adds 2.9**, because a hedge crosses the long link again.

### Cost per node

These costs are per session during one minute of the 10-minute run, at 1.24 attempts per session, summed over a node's
replicas. Multiply by the rate, and divide by the number of replicas. Bytes exclude TLS, client and store traffic.

| Node | CPU, µs | Bytes sent | Bytes received | Largest resident memory of a process, MB |
|---|---|---|---|---|
| Signer at depth 4 | 25 to 32 | 290 | 1,350 | 141 |
| Group of four signers at depth 4 | 54 to 58 | 5,700 | 2,170 | 149 |
| Other groups | 40 to 56 | 1,840 to 3,430 | 1,140 to 1,640 | 136 |
| All three coordinators | 164 | 1,570 | 900 | 521 |
| All four witnesses | 16 | 25 | 37 | 27 |

- Processors without IFMA need more CPU: see [arithmetic](../docs/arithmetic.md). They were not measured here.
- A session costs more at a lower rate, because batches are smaller.
- One store [saturates near 120,000 records/s](store-growth.md), so records are not sharded.
- Add group replicas for bandwidth: at 40,000 sessions/s, a group of four signers sends 230 MB/s.
- Add signer replicas where machines are unevenly fast. Every session waits for the slowest signer.
- Keep all of a signer's witnesses at its site, because each session waits for one.
