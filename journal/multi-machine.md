# Running on many machines

[Scaling](../docs/scaling.md) has the hardware and the final figures. The runs here are single runs of 12 to
60 s on two successive sets of shared virtual machines, whose speed changed by more than most code changes did.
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
