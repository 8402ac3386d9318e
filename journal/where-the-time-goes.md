# Where the time goes

## Question

On 60 machines with 218 cores, what keeps `large.toml` with slow leaves from 100,000 sessions/s, and from a p99 of 100 ms at 40,000/s: arithmetic, the
network, the store or the choice of replicas? One machine cannot tell, because its 32 cores saturate below 27,000/s and its links are loopback. The targets name this size.

## Answer

The [latest table](dividing-60-machines.md#the-final-code) has its own entry. Here the code is `20c0f02e` with two more metrics, `nestsig_sampled_phase_seconds_total` and `nestsig_child_reply_seconds`.

**The machines mostly wait, so the coordination has to change.** The highest rate with every session signed was 60,000/s, a quarter of the hardware's limit of about 230,000/s.
No run met a p99 of 100 ms, not even at 4,000/s. At 40,000/s, p50 is 8.5 times the least latency, and half of the groups' and signers' cores are idle.

1. **Overload collapses the throughput.** Of 100,000/s offered, three runs signed 50,000, 18,000 and 20,000/s, with groups and signers up to 79% idle. The client repeats a rejected call
   with its remaining timeout, which shortens every call's horizon to 200 ms. The tree's tail is longer than that, so the windows fell from 11,000 calls to as few as 5.
   With `MIN_SHARED_HORIZON` at 1 s, the alternating runs signed 72,000, 64,000 and 72,000/s. It is [fixed](#after-the-fix-of-the-collapse).
2. **The tree is two thirds of a typical session, and 85% of the slowest,** at 40,000/s. Each of its four levels waits for the last child, so the medians of the replies below `regions`
   grow from 12 to 27 to 54 ms on the way up, over links of 3 to 4 ms.
3. **The last machines are slower, not busier.** The last signer host replies 2 to 5 times later than the median one. It loses 30 to 50% of its time to steal, and still gets
   70% or more of a median host's work. The slow leaves do not matter: without them, p50 and p99 at 40,000/s were 171 and 717 ms, just after 175 and 615 ms with them.
4. **Recording takes 20 to 26 ms up to 40,000/s,** against a floor of 4.4 ms for two round trips and a sync. A commit takes 2.6 ms at the median and 22 ms at p99, also at 4,000/s.
5. **Bytes cost processor time before they exhaust the network.** The median group host sends a quarter of its limit at 60,000/s, but the tunnels take nearly as much of its cores as nestsig's user time.
6. **Cancellations outlast their load.** Channel updates at 40,000 sessions/s signed 14,000/s, in up to 16 s, and hundreds of links timed out. After the load, 11 of the 22 group hosts still spent
   0.4 to 1 core in `CancellationQueue::push_cancellation`. On the other set of machines, one group's I/O thread was still 93% busy over a minute later.

At 72,000/s the busiest coordinator's I/O thread ran 90% of the time, and the median group's pools were empty 18% of the time. Those are the next limits.

## Table

A column has the slow leaves' [model](../docs/performance.md) and the offered sessions/s. Channel updates have delayed replies. A *spread* is the median, the 90th percentile and the
last of the hosts, processes or seconds. ∞ stands for a session that was not signed in time.

| Times in ms | Delayed 4,000 | Delayed 40,000 | Delayed 60,000 | Delayed 100,000 | Held 40,000 | Channels 20,000 |
|---|---|---|---|---|---|---|
| Sessions; seconds | 239,427; 60 | 1,001,116; 25 | 1,200,894; 20 | 2,000,819; 20 | 800,204; 20 | 521,894; 26 |
| Signed and verified per second | 3,990 | 40,045 | 60,045 | 50,302 | 39,756 | 20,073 |
| Not signed within 2 s, % | 0 | 0 | 0 | 50 | 0.64 | 0 |
| All sessions: p50, p90, p99, maximum | 64 / 97 / 149 / 319 | 123 / 234 / 448 / 877 | 267 / 628 / 914 / 1,274 | 1,760 / ∞ / ∞ / ∞ | 358 / 824 / 1,348 / ∞ | 500 / 902 / 1,316 / 1,985 |
| Signed: p50, p90, p99, maximum | 64 / 97 / 149 / 319 | 123 / 234 / 448 / 877 | 267 / 628 / 914 / 1,274 | 309 / 793 / 1,524 / 2,024 | 356 / 809 / 1,253 / 1,787 | 500 / 902 / 1,316 / 1,985 |
| p99 of a second (spread) | 124 / 160 / 276 | 317 / 531 / 657 | 667 / 1,014 / 1,157 | ∞ / ∞ / ∞ | 840 / 1,368 / ∞ | 1,081 / 1,472 / 1,590 |
| Attempts per session | 1.10 | 1.18 | 1.13 | 1.00 | 1.25 | 1.12 |
| Least latency, and signed p50 ÷ it | 14 / 4.4 | 14 / 8.5 | 14 / 18 | 14 / 21 | 14 / 25 | 14 / 34 |
| Arithmetic limit of coordinators, groups, signers, 1,000/s | 2,676 / 1,092 / 456 | 2,676 / 1,092 / 456 | 2,676 / 1,092 / 456 | 2,676 / 1,092 / 456 | 2,676 / 1,092 / 456 | 2,676 / 1,092 / 456 |
| Network limit of groups, 1,000/s | 244 | 228 | 235 | 277 | 209 | 166 |
| Group host's bytes ÷ its limit, % (spread) | 1.4 / 2.9 / 5.7 | 14 / 31 / 51 | 24 / 39 / 66 | 17 / 26 / 40 | 19 / 27 / 55 | 11 / 17 / 37 |
| Phase batch: typical, slowest 1% | 3.1 / 3.6 | 6.6 / 7.8 | 8.1 / 10 | 7.0 / 9.4 | 9.5 / 10 | 7.8 / 6.7 |
| Phase lookup: typical, slowest 1% | 0.8 / 1.1 | 2.0 / 4.2 | 7.9 / 16 | 12 / 19 | 6.5 / 16 | 65 / 93 |
| Phase admission: typical, slowest 1% | 0.0 / 0.8 | 0.2 / 2.5 | 15 / 66 | 36 / 699 | 14 / 588 | 1.7 / 377 |
| Phase preparation: typical, slowest 1% | 0.5 / 0.7 | 2.9 / 4.8 | 8.5 / 19 | 14 / 25 | 7.2 / 13 | 10 / 17 |
| Phase tree: typical, slowest 1% | 35 / 113 | 80 / 414 | 183 / 622 | 137 / 426 | 202 / 528 | 137 / 291 |
| Phase verification: typical, slowest 1% | 0.7 / 1.0 | 2.8 / 8.8 | 9.2 / 33 | 11 / 76 | 7.4 / 20 | 7.4 / 20 |
| Phase recording: typical, slowest 1% | 20 / 40 | 26 / 45 | 54 / 126 | 48 / 190 | 73 / 101 | 135 / 205 |
| All phases: typical, slowest 1% | 60 / 160 | 121 / 487 | 285 / 892 | 264 / 1,444 | 319 / 1,276 | 364 / 1,011 |
| Store commit: p50, p99 | 2.6 / 23 | 2.6 / 22 | 2.9 / 38 | 3.3 / 24 | 5.2 / 45 | 4.8 / 38 |
| Replies to depth 0: p50 (spread) | 20 / 22 / 22 | 30 / 30 / 30 | 51 / 79 / 79 | 59 / 70 / 70 | 43 / 78 / 78 | 65 / 65 / 65 |
| Replies to depth 0: p99 (spread) | 85 / 87 / 87 | 401 / 423 / 423 | 596 / 654 / 654 | 298 / 314 / 314 | 546 / 616 / 616 | 462 / 490 / 490 |
| Replies to depth 1: p50 (spread) | 6.8 / 23 / 25 | 9.8 / 54 / 56 | 15 / 106 / 109 | 17 / 85 / 85 | 13 / 83 / 121 | 15 / 78 / 94 |
| Replies to depth 1: p99 (spread) | 36 / 86 / 87 | 52 / 488 / 522 | 68 / 674 / 681 | 58 / 377 / 474 | 251 / 536 / 582 | 122 / 451 / 534 |
| Replies to depth 2: p50 (spread) | 14 / 15 / 15 | 27 / 35 / 35 | 46 / 66 / 66 | 45 / 50 / 50 | 36 / 39 / 39 | 33 / 54 / 54 |
| Replies to depth 2: p99 (spread) | 53 / 61 / 61 | 266 / 318 / 318 | 427 / 540 / 540 | 177 / 318 / 318 | 352 / 391 / 391 | 266 / 422 / 422 |
| Replies to depth 3: p50 (spread) | 6.8 / 7.5 / 8.2 | 12 / 17 / 30 | 19 / 24 / 28 | 19 / 24 / 31 | 14 / 32 / 35 | 13 / 21 / 53 |
| Replies to depth 3: p99 (spread) | 28 / 37 / 60 | 101 / 357 / 454 | 116 / 377 / 484 | 101 / 152 / 446 | 252 / 358 / 784 | 83 / 249 / 325 |
| Coordinators: computing, kernel, other, steal, disk, idle, % | 4 / 4 / 11 / 24 / 3 / 53 | 15 / 7 / 13 / 22 / 3 / 40 | 20 / 7 / 11 / 24 / 3 / 35 | 19 / 6 / 11 / 20 / 3 / 41 | 16 / 6 / 11 / 36 / 2 / 28 | 33 / 8 / 12 / 21 / 2 / 24 |
| Coordinators: busy, % (spread) | 42 / 54 / 54 | 56 / 60 / 60 | 56 / 79 / 79 | 56 / 71 / 71 | 67 / 77 / 77 | 76 / 76 / 76 |
| Coordinators: CPU µs, KB sent per session | 491 / 1.5 | 127 / 1.5 | 107 / 1.4 | 120 / 1.2 | 131 / 1.6 | 476 / 3.0 |
| Coordinators: busiest I/O thread runs, queues, % | 22 / 1.6 | 55 / 5.2 | 70 / 5.4 | 69 / 2.8 | 63 / 6.6 | 65 / 21 |
| Coordinators: TCP round trip (spread) | 3.8 / 4.4 / 4.4 | 3.9 / 4.2 / 4.2 | 4.2 / 6.9 / 6.9 | 3.6 / 5.2 / 5.2 | 6.6 / 9.3 / 9.3 | 4.3 / 5.4 / 5.4 |
| Coordinators: time in send queue (spread) | 3.0 / 3.5 / 3.5 | 2.8 / 3.1 / 3.1 | 2.6 / 4.7 / 4.7 | 3.2 / 4.6 / 4.6 | 4.2 / 11 / 11 | 4.8 / 6.1 / 6.1 |
| Busiest Raft thread, disk, % | 22 / 64 | 36 / 74 | 37 / 75 | 33 / 65 | 31 / 79 | 48 / 71 |
| Coordinators: a pool is empty, % of time (spread) | 0.0 / 3.6 / 3.6 | 9.1 / 13 / 13 | 12 / 12 / 12 | 0.0 / 0.0 / 0.0 | 0.0 / 0.0 / 0.0 | 4.3 / 17 / 17 |
| Groups: computing, kernel, other, steal, disk, idle, % | 3 / 1 / 8 / 5 / 0 / 82 | 16 / 4 / 17 / 8 / 0 / 55 | 23 / 5 / 19 / 7 / 0 / 46 | 16 / 4 / 15 / 6 / 0 / 60 | 18 / 4 / 16 / 9 / 0 / 52 | 23 / 5 / 22 / 8 / 0 / 41 |
| Groups: busy, % (spread) | 17 / 30 / 35 | 48 / 63 / 77 | 52 / 67 / 78 | 42 / 51 / 69 | 46 / 73 / 83 | 60 / 75 / 85 |
| Groups: CPU µs, KB sent per session | 1,068 / 43 | 433 / 46 | 401 / 44 | 337 / 38 | 480 / 50 | 1,182 / 63 |
| Groups: busiest I/O thread runs, queues, % | 23 / 1.6 | 49 / 7.8 | 51 / 14 | 44 / 5.7 | 49 / 6.4 | 62 / 18 |
| Groups: TCP round trip (spread) | 3.9 / 4.4 / 4.9 | 3.4 / 5.5 / 12 | 4.2 / 5.4 / 7.4 | 3.6 / 4.5 / 6.8 | 4.3 / 12 / 16 | 3.2 / 5.7 / 17 |
| Groups: time in send queue (spread) | 2.4 / 3.0 / 3.3 | 2.4 / 5.5 / 16 | 2.9 / 4.3 / 8.2 | 2.3 / 4.1 / 7.8 | 2.7 / 11 / 16 | 2.6 / 4.8 / 18 |
| Groups: load by replica, % | 61 / 13 / 13 / 13 | 37 / 21 / 22 / 21 | 29 / 24 / 24 / 24 | 32 / 23 / 22 / 22 | 34 / 21 / 24 / 21 | 39 / 21 / 21 / 20 |
| Groups: a pool is empty, % of time (spread) | 3.6 / 11 / 14 | 4.5 / 9.5 / 14 | 5.9 / 17 / 28 | 5.6 / 12 / 18 | 0.0 / 18 / 25 | 0.0 / 9.5 / 14 |
| Signers: computing, kernel, other, steal, disk, idle, % | 5 / 1 / 8 / 6 / 0 / 79 | 23 / 4 / 16 / 6 / 0 / 51 | 32 / 5 / 19 / 7 / 0 / 37 | 23 / 3 / 15 / 6 / 0 / 53 | 26 / 4 / 16 / 5 / 0 / 50 | 26 / 5 / 19 / 10 / 0 / 39 |
| Signers: busy, % (spread) | 22 / 28 / 39 | 52 / 58 / 69 | 64 / 79 / 88 | 47 / 59 / 85 | 51 / 66 / 86 | 62 / 74 / 82 |
| Signers: CPU µs, KB sent per session | 1,434 / 7.8 | 584 / 8.1 | 546 / 8.0 | 468 / 6.6 | 649 / 8.8 | 1,332 / 7.6 |
| Signers: busiest I/O thread runs, queues, % | 17 / 1.1 | 47 / 8.6 | 44 / 13 | 36 / 9.4 | 45 / 9.2 | 51 / 15 |
| Signers: TCP round trip (spread) | 3.7 / 4.1 / 4.4 | 2.7 / 3.4 / 3.9 | 2.8 / 4.0 / 5.5 | 2.5 / 3.2 / 5.4 | 3.2 / 4.4 / 6.8 | 2.2 / 3.7 / 4.8 |
| Signers: time in send queue (spread) | 1.7 / 2.2 / 2.8 | 0.9 / 1.5 / 3.1 | 1.0 / 1.8 / 4.2 | 0.9 / 1.6 / 4.2 | 1.3 / 1.9 / 4.4 | 1.1 / 1.7 / 3.2 |
| Signers: load by replica, % | 83 / 17 | 78 / 22 | 60 / 40 | 68 / 32 | 72 / 28 | 71 / 29 |
| Busiest group host ÷ median | reply 1.9x, work 0.6x, arithmetic time 1.1x, busy 35%, steal 18% | reply 2.2x, work 0.7x, arithmetic time 1.1x, busy 77%, steal 51% | reply 2.1x, work 0.7x, arithmetic time 0.9x, busy 78%, steal 38% | reply 1.1x, work 1.1x, arithmetic time 1.0x, busy 69%, steal 35% | reply 3.6x, work 0.4x, arithmetic time 1.1x, busy 83%, steal 60% | reply 3.0x, work 0.5x, arithmetic time 1.1x, busy 85%, steal 58% |
| Last signer host ÷ median | reply 1.4x, work 0.8x, arithmetic time 1.1x, busy 31%, steal 16% | reply 1.8x, work 1.0x, arithmetic time 1.0x, busy 69%, steal 30% | reply 2.9x, work 0.7x, arithmetic time 0.9x, busy 88%, steal 49% | reply 2.6x, work 0.8x, arithmetic time 1.3x, busy 85%, steal 46% | reply 3.2x, work 0.7x, arithmetic time 1.1x, busy 77%, steal 47% | reply 4.6x, work 0.7x, arithmetic time 1.1x, busy 82%, steal 50% |

## How it is counted

| Rows | Method |
|---|---|
| Least latency | Eight [round trips](../docs/replication.md#round-trips) of 1.6 ms and one sync of 1.2 ms, the medians on idle hosts. The round trips ranged from 0.9 to 6.6 ms. |
| Arithmetic limit | `role_costs` in batches of 256, on all cores of all hosts at once: 6.7 µs per session for a signer, 7.3 for a group and 9.4 for a coordinator. It assumes one attempt and no counterparty. |
| Network limit | Plain TCP from all group hosts at once, each to four signer hosts: 243 to 654 MB/s, with a median of 472. Their sum is divided by the run's bytes per signed session. |
| Phases | The coordinators time one in 17 sessions with pooled nonces. *Typical* is the mean of the middle half by duration. Sessions in one bucket of durations, a factor of 1.4 wide, share a breakdown. |
| Replies to a depth | From a request to a child's partial signature, at each parent process of that depth. The coordinators have depth 0. |
| Shares | `/proc` on the least busy 90% of a role's hosts. *Computing* is nestsig's user time. Sending is *kernel*, its system time, and *other*, which a profile shows to be mostly the tunnels. *Disk* is `iowait`. |
| Waiting | *Idle* cores wait for the next batch or for replies, as the phases show. *Steal* is waiting for a physical core, and *queues* is a thread's time in the run queue. |
| Send queue | Unacknowledged bytes divided by their rate. It is no longer than the round trip on most hosts, so bandwidth is not what they wait for. |
| Last host | By its parents' median latency. *Work* is bytes on its links, and *arithmetic time* is its `role_costs` before the run. |

The hosts are the [60 machines](../docs/performance.md#60-machines) of earlier runs: shared virtual AMD EPYC machines with IFMA, with four replicas of each group and two of each signer.
The store's witnesses share the signers' witnesses' hosts. Load was open loop, every signature was verified, and none was invalid. Rows below the limits omit the first 2 s.
The samplers take 0.03 cores per host.

```sh
# On every host, with the same START. TARGETS are the hosts to which it will send most.
python3 benchmarks/host_limits.py $TARGETS --start-at "$START" --role-costs role_costs --data-dir host >limits.json
host/start.sh --init-store
python3 benchmarks/host_sampler.py host --limits limits.json &
# On the client, after injecting the fault.
nestsig bench --json --cluster client/cluster.json --tree large --rate 40000 --duration-s 25 --channels 1200000 >report.json
python3 benchmarks/time_table.py collect report.json delayed-40000.gz $ALL_HOSTS
python3 benchmarks/time_table.py print topologies/large.toml delayed-40000.gz
```

## Other runs

Speed varies between sets of machines, and from minute to minute, by more than most changes do. The table has the first run of each load on the second set. The first set's arithmetic was 1.8 times slower.
Cells have p50 and p99 in ms if every session was signed, and otherwise the signed rate. Runs last 20 to 30 s.

| Offered sessions/s | First set | Second set |
|---|---|---|
| Delayed replies, 20,000 | 180, 625 | 118, 374 |
| 30,000 | 183, 663 | |
| 40,000 | 35,700/s; 26,900/s | 123, 448; 175, 615; 106, 247 |
| 60,000 | 25,200/s | 267, 914. With the horizon of 1 s: 58,400/s |
| 80,000 | 18,700/s | |
| 100,000 | 19,300/s | 50,300/s; 17,800/s; 19,900/s |
| Held requests, 20,000 | 2,300/s, after channel updates | 171, 542 |
| 40,000 | | 39,800/s. With the horizon of 1 s: 411, 1,138 |
| Channel updates, 20,000 | 11,600/s | 500, 1,316, but 1,533 other calls of the updates were rejected |

**A wrong guess: whole hosts freeze.** During the third run at 40,000/s, a real-time thread on each core measured how late its timer fired. The longest delay was 8 ms on the median host
and 55 ms on the worst, while p99 was 247 ms. That run was also the fastest, so the timers may have helped by keeping the virtual cores awake. Neither was followed up.

## After the fix of the collapse

**Question** Does [sizing windows by the peak rate](bugs/blame/short-timeout-collapses-throughput.md) keep the throughput at 100,000/s offered on these machines? The simulator's
latency is only a model of theirs, and their tail comes from their number.

**Answer** Yes, to within 20% of what they sign without overload. A third set, as slow as the first, ran `d6d2d431` alternately without and with the fix, for 20 s each.

| Offered sessions/s | Without | With |
|---|---|---|
| 100,000: signed per second | 29,200; 35,300; 29,600 | 40,200; 50,500; 46,900 |
| 50,000: p50, p99 in ms | 263, 1,011; 254, 853 | 2% rejected; 264, 981 |

The set's capacity was near 50,000/s, so the second row shows no gain, and cannot exclude a small loss. With the fix, no sampled window of the second run fell below 1,800.
The busiest coordinator's I/O thread then ran 86 to 90% of the time, while groups and signers were about half idle. Compact paths had cut the groups' bytes to 30 KB per session.

## After the binding Sign and stripes

**Question** Do the binding Sign, quota reconciliation and stripes raise the rates on 60 machines, and what limits them next? Stripes begin at 16,000/s, and channel updates
saturate one machine at 4,000/s. Do groups go idle after an overload, and does a machine's failure at 20,000/s lose a reservation?

**Answer** The rates did not rise, and ordinary sessions became slower. A fourth set ran `aafe5acf` alternately with `54d0663a`. Its arithmetic limit was 270,000/s, 1.7 times lower than the second set's.
It signed at most 40,000 ordinary sessions/s, or 20,000/s as channel updates, with either build.

1. **At 40,000/s, p50 rose 1.5 to 1.9 times, at equal CPU.** The tree has most of the increase, and admission most of the rest.
2. **The next limit is the slowest group host.** One host with about 50% steal answered in 130 to 230 ms, and the median one in 20 to 27. Its two replicas kept 14 to 17% of their groups' load in
   five of six cases and 6% in one, against 9% before. A session needs both groups, while 39% or more of the groups' and signers' cores are idle.
   Stripes are the suspect, since they divide the load by rate and the signers' replicas now get equal halves. No run had only them disabled.
3. **Channel updates take 8% less CPU, and are no faster.** In one pair of runs, completing our commitment fell from 740 to 550 ms at the median, and reserving rose from 350 to 630.
   Lookup and recording take a third of a session, with the busiest Raft thread at 60%.
4. **Groups go idle after an overload.** In the 6 s after the run with updates at 40,000/s, the busiest group used 0.012 cores. One link had closed since the start.
5. **`nestsig_child_stripes`** is 4 at the coordinators, also for updates at 20,000/s, and had fallen to 2 for some children just after the load. At groups it is 1 in at least 90% of the samples.

Delayed replies, 20 to 25 s. `54d0663a` is in parentheses. The runs are the last of each load below, but the second at 40,000/s.

| Times in ms | 40,000 | 60,000 | 100,000 | Channels 20,000 | Channels 40,000 |
|---|---|---|---|---|---|
| Signed and verified per second | 40,057 (40,021) | 34,149 (39,832) | 39,486 | 18,185 (19,981) | 19,850 |
| Not signed within 2 s, % | 0 (0) | 43 (34) | 60 | 9.9 (0.12) | 51 |
| Signed: p50, p90, p99, maximum | 352 / 750 / 1,170 / 1,777 (196 / 428 / 768 / 1,413) | 441 / 1,031 / 1,726 / 2,126 (366 / 830 / 1,375 / 1,904) | 421 / 974 / 1,496 / 2,163 | 503 / 984 / 1,838 / 3,621 (572 / 982 / 1,365 / 2,750) | 609 / 1,226 / 1,796 / 3,116 |
| Least latency, and signed p50 ÷ it | 17 / 21 (17 / 12) | 17 / 26 (17 / 22) | 17 / 25 | 17 / 30 (17 / 34) | 17 / 36 |
| Network limit of groups, 1,000/s | 259 (257) | 305 (296) | 316 | 174 (166) | 191 |
| Phase lookup: typical, slowest 1% | 3.9 / 9.0 (2.1 / 2.9) | 11 / 32 (8.9 / 9.7) | 14 / 24 | 46 / 49 (53 / 58) | 40 / 36 |
| Phase admission: typical, slowest 1% | 17 / 362 (2.4 / 5.5) | 62 / 176 (40 / 447) | 47 / 337 | 19 / 45 (10 / 29) | 74 / 482 |
| Phase tree: typical, slowest 1% | 255 / 768 (156 / 871) | 260 / 1,171 (199 / 717) | 226 / 634 | 228 / 1,071 (206 / 834) | 285 / 860 |
| Phase recording: typical, slowest 1% | 31 / 56 (18 / 27) | 40 / 121 (47 / 64) | 49 / 123 | 96 / 93 (108 / 128) | 91 / 101 |
| All phases: typical, slowest 1% | 327 / 1,232 (193 / 924) | 409 / 1,612 (323 / 1,280) | 375 / 1,199 | 415 / 1,283 (401 / 1,077) | 521 / 1,515 |
| Store commit: p50, p99 | 2.4 / 20 (2.1 / 10) | 2.3 / 15 (3.5 / 21) | 2.0 / 9.6 | 2.6 / 21 (3.6 / 23) | 2.3 / 18 |
| Replies to depth 3: p50 (spread) | 27 / 50 / 145 (20 / 34 / 164) | 28 / 40 / 177 (25 / 40 / 156) | 30 / 57 / 129 | 23 / 44 / 204 (21 / 52 / 80) | 28 / 57 / 168 |
| Coordinators: computing, kernel, other, steal, disk, idle, % | 20 / 5 / 12 / 16 / 4 / 45 (20 / 5 / 13 / 9 / 4 / 49) | 18 / 4 / 10 / 9 / 3 / 56 (21 / 5 / 11 / 13 / 3 / 46) | 23 / 4 / 9 / 4 / 2 / 58 | 36 / 6 / 12 / 7 / 4 / 34 (41 / 8 / 12 / 6 / 3 / 30) | 40 / 7 / 12 / 3 / 3 / 35 |
| Coordinators: CPU µs, KB sent per session | 143 / 1.3 (146 / 1.3) | 156 / 1.1 (160 / 1.2) | 161 / 1.1 | 548 / 2.5 (574 / 2.7) | 555 / 2.3 |
| Coordinators: busiest I/O thread runs, queues, % | 69 / 4.6 (63 / 4.5) | 81 / 2.3 (73 / 2.5) | 82 / 1.5 | 69 / 9.4 (74 / 18) | 76 / 9.5 |
| Busiest Raft thread, disk, % | 32 / 80 (42 / 85) | 37 / 61 (43 / 64) | 34 / 41 | 62 / 76 (60 / 66) | 60 / 62 |
| Coordinators: stripes of a child (spread) | 4.0 / 4.0 / 4.0 | 4.0 / 4.0 / 4.0 | 4.0 / 4.0 / 4.0 | 4.0 / 4.0 / 4.0 | 4.0 / 4.0 / 4.0 |
| Groups: computing, kernel, other, steal, disk, idle, % | 25 / 5 / 15 / 17 / 0 / 39 (25 / 5 / 17 / 16 / 0 / 38) | 18 / 4 / 13 / 14 / 0 / 52 (21 / 4 / 15 / 14 / 0 / 45) | 19 / 3 / 12 / 7 / 0 / 58 | 24 / 4 / 16 / 16 / 0 / 40 (31 / 6 / 20 / 16 / 0 / 26) | 24 / 4 / 16 / 15 / 0 / 41 |
| Groups: busy, % (spread) | 65 / 81 / 85 (65 / 81 / 88) | 47 / 72 / 90 (57 / 75 / 87) | 43 / 59 / 87 | 62 / 80 / 83 (75 / 84 / 86) | 56 / 81 / 88 |
| Groups: CPU µs, KB sent per session | 635 / 32 (642 / 32) | 552 / 27 (553 / 28) | 497 / 26 | 1,310 / 47 (1,553 / 50) | 1,225 / 43 |
| Groups: a pool is empty, % of time (spread) | 18 / 35 / 47 (0.0 / 12 / 47) | 11 / 31 / 57 (5.9 / 18 / 43) | 12 / 29 / 60 | 9.1 / 23 / 39 (4.5 / 18 / 28) | 18 / 35 / 50 |
| Groups: stripes of a child (spread) | 1.0 / 1.0 / 4.0 | 1.0 / 1.0 / 3.0 | 1.0 / 1.0 / 3.0 | 1.0 / 1.0 / 3.0 | 1.0 / 1.0 / 4.0 |
| Signers: computing, kernel, other, steal, disk, idle, % | 32 / 4 / 14 / 8 / 0 / 42 (32 / 4 / 15 / 8 / 0 / 41) | 23 / 3 / 11 / 5 / 0 / 58 (27 / 4 / 13 / 6 / 0 / 50) | 26 / 3 / 11 / 6 / 0 / 54 | 30 / 4 / 13 / 9 / 0 / 44 (34 / 5 / 18 / 7 / 0 / 37) | 32 / 4 / 13 / 7 / 0 / 45 |
| Signers: CPU µs, KB sent per session | 812 / 8.2 (824 / 8.0) | 683 / 6.9 (688 / 6.8) | 662 / 7.0 | 1,669 / 7.7 (1,704 / 7.5) | 1,584 / 7.0 |
| Signers: load by replica, % | 50 / 50 (66 / 34) | 49 / 51 (63 / 37) | 46 / 54 | 55 / 45 (65 / 35) | 51 / 49 |
| Busiest group host ÷ median | reply 1.8x, work 0.6x, arithmetic time 1.6x, busy 85%, steal 48% | reply 4.2x, work 0.7x, arithmetic time 1.6x, busy 90%, steal 53% | reply 2.6x, work 0.8x, arithmetic time 1.6x, busy 87%, steal 44% | reply 1.0x, work 1.3x, arithmetic time 0.9x, busy 83%, steal 48% | reply 3.4x, work 0.7x, arithmetic time 1.6x, busy 88%, steal 49% |
| Last signer host ÷ median | reply 2.3x, work 1.0x, arithmetic time 1.0x, busy 82%, steal 38% | reply 2.5x, work 1.0x, arithmetic time 1.0x, busy 77%, steal 41% | reply 1.4x, work 1.1x, arithmetic time 1.0x, busy 54%, steal 15% | reply 1.8x, work 1.0x, arithmetic time 1.1x, busy 84%, steal 32% | reply 1.7x, work 1.0x, arithmetic time 0.9x, busy 84%, steal 43% |

All runs, in order. Cells have the signed rate, and p50 and p99 of the signed sessions. Both builds had the load generator of `aafe5acf`. No signature was invalid.

| Offered sessions/s | `aafe5acf` | `54d0663a` |
|---|---|---|
| 40,000 | 39,700: 304, 1,280; 40,100: 352, 1,170; 39,000: 375, 1,340 | 40,000: 201, 743; 40,000: 196, 768 |
| 60,000 | **4,100**: 781, 2,499; 34,100: 441, 1,726 | 39,800: 366, 1,375 |
| 100,000 | **17,500**: 553, 2,060; 39,500\*: 421, 1,496 | |
| Updates, 20,000 | **11,400**: 2,465, 7,379; 18,200\*: 503, 1,838 | 13,700: 609, 2,607; 20,000\*: 572, 1,365 |
| Updates, 40,000 | 19,900\*: 609, 1,796 | |

\* Two load generators with half of the rate each, and the higher of their percentiles. Updates then have 30,000 channels each, instead of 120,000 in all.
These are fewer than three runs of each build. `aafe5acf` precedes `8b682feb`, which changes stripes, and the deletion of write intents under Raft.

**Three consecutive runs, in bold, collapsed outside the sampled phases.** At 60,000/s the client got no signature for 17 s, while the coordinators signed 31,000/s in a typical 458 ms.
In the run that did not collapse, the client's one thread was 72% busy, and its top functions were the scan of all pending calls at each tick. The guess is that a backlog there
sustains itself. It is unconfirmed, and no run of `54d0663a` showed it.

### Faults

One run of 34 s had updates at 20,000/s, uniform over 40,000 channels, which is this set's capacity. A fault of 3 s began every 6 s: a pause and then a kill of the host of
`regions`' first replica, and a pause and then a kill of the store's leader.

- **No reservation was reported lost:** no call got `nonce_lost`, and `nestsig_lost_reservations_total` was 0. No signature was invalid. Records were not read again afterwards.
- **The group host's pause failed about 15,000 sessions,** although three replicas were up. The first named `regions` with `timeout`. Of the sessions due in the 2 s after it, 5% were signed.
  The three later faults failed at most 110.
- In all, 61% were signed, the slowest in 12 s, and 34% were rejected. 3% ended as `outcome_unknown`. `54d0663a` did not run this test.

## After shedding

**Question** With [shedding](shedding.md), what do 60 machines sign against `577afc1a`, and where does the time go? Is every session signed while one machine of each role is paused, cut off or loses power?

**Answer** `b7b46391` signed 94,000 and 98,000 of 100,000/s, against 64,000 and 73,000, and its p50 at 40,000/s was 45% lower. No latency target is met. This set's arithmetic was as fast as the second's.

1. **The coordinators' hosts are now the tail at 40,000/s.** They lost 20 to 34% of their time to steal, and a store commit's p99 is 26 ms. The tree has 112 of the slowest sessions' 220 ms, against 508 of 712 before.
   The first second from idle had a p99 of 391 and 795 ms, and the median second about 220.
2. **At 100,000/s the machines are nearly full.** The median signer host is 80% busy, and the busiest coordinator's I/O thread 89%. Tunnels and steal take 27% of the signers' cores.
3. **Slow hosts get little work.** The busiest group host, with 61% steal, had under 5% of a median host's bytes.

| Offered sessions/s; cells have the signed rate, p50 and p99 | `577afc1a` | `b7b46391` |
|---|---|---|
| 40,000 | 40,000: 161, 837; 40,000: 160, 673 | 40,000: 84, 264; 40,000: 92, 412 |
| 100,000 | 64,400: 488, 1,737; 72,500: 463, 1,666 | 93,800: 595, 1,296; 98,200: 398, 1,309 |

These are two alternating runs of 20 s each, from idle and with delayed replies. Both builds had the client of `ad970c94`, and signer `s` had its replicas on hosts `s` and `s + 7`. That commit lacks the later work on the
coordinator's I/O thread. In runs of 13 s, it had 92, 298 and 95, 221 at 40,000/s, and signed 86,800 of 100,000/s. No signature was invalid. Held requests ran before the [limit on the hedges' age](shedding.md#a-limit-on-the-age).

| Times in ms | `577afc1a` 40,000 | 40,000 | 60,000 | `577afc1a` 100,000 | 100,000 | Held 40,000 | Channels 20,000 |
|---|---|---|---|---|---|---|---|
| Signed and verified per second | 40,050 | 40,016 | 59,979 | 72,521 | 98,183 | 39,933 | 19,970 |
| Not signed within 2 s, % | 0 | 0 | 0 | 28 | 1.9 | 0 | 0 |
| Signed: p50, p90, p99, maximum | 160 / 367 / 673 / 1,130 | 92 / 186 / 412 / 866 | 154 / 292 / 416 / 622 | 463 / 960 / 1,666 / 2,070 | 398 / 896 / 1,309 / 1,890 | 161 / 389 / 580 / 1,105 | 183 / 312 / 555 / 1,095 |
| p99 of a second (spread) | 339 / 778 / 909 | 203 / 271 / 795 | 327 / 438 / 529 | ∞ / ∞ / ∞ | 755 / 1,694 / ∞ | 514 / 698 / 831 | 460 / 700 / 818 |
| Attempts per session | 1.18 | 1.02 | 1.01 | 1.01 | 1.02 | 1.03 | 1.04 |
| Least latency, and signed p50 ÷ it | 18 / 9.1 | 18 / 5.2 | 18 / 8.7 | 18 / 26 | 18 / 23 | 18 / 9.1 | 18 / 10 |
| Arithmetic limit of coordinators, groups, signers, 1,000/s | 2,899 / 1,090 / 434 | 2,899 / 1,090 / 434 | 2,899 / 1,090 / 434 | 2,899 / 1,090 / 434 | 2,899 / 1,090 / 434 | 2,899 / 1,090 / 434 | 2,899 / 1,090 / 434 |
| Network limit of groups, 1,000/s | 266 | 307 | 308 | 298 | 301 | 305 | 181 |
| Phase batch: typical, slowest 1% | 6.9 / 11 | 6.3 / 9.0 | 6.6 / 13 | 9.3 / 10 | 9.9 / 20 | 7.4 / 15 | 6.3 / 11 |
| Phase lookup: typical, slowest 1% | 3.3 / 11 | 1.5 / 7.8 | 3.4 / 20 | 26 / 21 | 20 / 53 | 4.5 / 28 | 5.6 / 27 |
| Phase admission: typical, slowest 1% | 0.3 / 1.8 | 0.0 / 0.9 | 0.0 / 3.2 | 51 / 345 | 0.9 / 207 | 0.3 / 5.2 | 0.1 / 51 |
| Phase preparation: typical, slowest 1% | 4.1 / 9.4 | 2.7 / 8.3 | 5.3 / 29 | 26 / 40 | 22 / 49 | 6.1 / 33 | 6.0 / 32 |
| Phase tree: typical, slowest 1% | 95 / 508 | 50 / 112 | 73 / 133 | 211 / 684 | 189 / 692 | 98 / 318 | 72 / 177 |
| Phase verification: typical, slowest 1% | 4.4 / 24 | 2.0 / 13 | 5.0 / 28 | 23 / 49 | 25 / 80 | 6.0 / 47 | 3.6 / 32 |
| Phase recording: typical, slowest 1% | 48 / 146 | 23 / 69 | 58 / 179 | 80 / 133 | 93 / 242 | 51 / 144 | 38 / 92 |
| All phases: typical, slowest 1% | 162 / 712 | 86 / 220 | 152 / 405 | 426 / 1,282 | 359 / 1,344 | 174 / 590 | 132 / 421 |
| Store commit: p50, p99 | 3.2 / 39 | 2.2 / 26 | 2.3 / 46 | 2.1 / 45 | 3.5 / 47 | 2.5 / 44 | 3.2 / 33 |
| Replies to depth 0: p50 (spread) | 44 / 48 / 48 | 28 / 40 / 40 | 43 / 52 / 52 | 103 / 108 / 108 | 87 / 114 / 114 | 31 / 53 / 53 | 40 / 55 / 55 |
| Replies to depth 0: p99 (spread) | 440 / 456 / 456 | 98 / 119 / 119 | 157 / 165 / 165 | 625 / 665 / 665 | 722 / 761 / 761 | 349 / 355 / 355 | 235 / 287 / 287 |
| Replies to depth 3: p50 (spread) | 13 / 16 / 17 | 11 / 12 / 12 | 13 / 15 / 15 | 26 / 31 / 34 | 26 / 29 / 29 | 11 / 13 / 13 | 13 / 15 / 19 |
| Replies to depth 3: p99 (spread) | 60 / 261 / 335 | 34 / 40 / 42 | 48 / 60 / 63 | 118 / 170 / 178 | 161 / 417 / 542 | 114 / 253 / 256 | 74 / 133 / 182 |
| Coordinators: computing, kernel, other, steal, disk, idle, % | 15 / 5 / 12 / 31 / 3 / 34 | 16 / 6 / 13 / 27 / 4 / 35 | 19 / 5 / 10 / 31 / 3 / 31 | 23 / 5 / 9 / 19 / 2 / 43 | 29 / 6 / 10 / 25 / 3 / 28 | 18 / 6 / 10 / 34 / 3 / 30 | 31 / 6 / 11 / 21 / 3 / 28 |
| Coordinators: CPU µs, KB sent per session | 117 / 1.3 | 126 / 1.2 | 96 / 1.1 | 91 / 1.2 | 83 / 1.2 | 138 / 1.2 | 430 / 2.4 |
| Coordinators: busiest I/O thread runs, queues, % | 57 / 3.2 | 55 / 4.4 | 62 / 3.0 | 87 / 3.4 | 89 / 6.3 | 62 / 4.0 | 68 / 15 |
| Busiest Raft thread, disk, % | 33 / 79 | 40 / 84 | 39 / 93 | 32 / 80 | 44 / 86 | 37 / 89 | 51 / 86 |
| Coordinators: a pool is empty, % of time (spread) | 12 / 24 / 24 | 0.0 / 0.0 / 0.0 | 0.0 / 0.0 / 0.0 | 11 / 19 / 19 | 0.0 / 0.0 / 0.0 | 0.0 / 0.0 / 0.0 | 4.3 / 4.3 / 4.3 |
| Groups: computing, kernel, other, steal, disk, idle, % | 17 / 4 / 15 / 7 / 0 / 58 | 16 / 4 / 17 / 9 / 0 / 54 | 21 / 5 / 19 / 9 / 0 / 46 | 22 / 4 / 15 / 4 / 0 / 54 | 33 / 6 / 21 / 7 / 0 / 32 | 16 / 4 / 16 / 10 / 0 / 55 | 20 / 5 / 21 / 11 / 0 / 44 |
| Groups: CPU µs, KB sent per session | 417 / 32 | 417 / 28 | 363 / 27 | 312 / 28 | 327 / 28 | 417 / 28 | 1,012 / 47 |
| Groups: busiest I/O thread runs, queues, % | 43 / 5.4 | 45 / 6.4 | 53 / 12 | 52 / 14 | 59 / 15 | 53 / 11 | 53 / 12 |
| Groups: a pool is empty, % of time (spread) | 0.0 / 11 / 22 | 0.0 / 0.0 / 6.2 | 0.0 / 0.0 / 5.9 | 12 / 24 / 35 | 28 / 53 / 71 | 0.0 / 0.0 / 5.6 | 0.0 / 4.3 / 17 |
| Signers: computing, kernel, other, steal, disk, idle, % | 23 / 4 / 14 / 6 / 0 / 54 | 22 / 4 / 15 / 8 / 0 / 51 | 30 / 5 / 17 / 11 / 0 / 37 | 32 / 4 / 15 / 3 / 0 / 45 | 45 / 7 / 20 / 7 / 0 / 21 | 23 / 3 / 14 / 8 / 0 / 52 | 26 / 5 / 17 / 10 / 0 / 43 |
| Signers: CPU µs, KB sent per session | 576 / 8.1 | 537 / 7.0 | 498 / 6.9 | 451 / 7.4 | 465 / 7.1 | 571 / 7.0 | 1,287 / 7.8 |
| Signers: busiest I/O thread runs, queues, % | 38 / 9.2 | 48 / 9.5 | 48 / 17 | 35 / 18 | 44 / 24 | 48 / 9.2 | 48 / 17 |
| Busiest group host ÷ median | reply 3.0x, work 0.5x, arithmetic time 1.3x, busy 86%, steal 64% | reply 2.2x, work 0.0x, arithmetic time 1.3x, busy 74%, steal 61% | reply 1.0x, work 1.1x, arithmetic time 1.1x, busy 68%, steal 26% | reply 3.6x, work 0.6x, arithmetic time 1.0x, busy 78%, steal 46% | reply 1.8x, work 0.0x, arithmetic time 1.3x, busy 78%, steal 63% | reply 1.7x, work 0.2x, arithmetic time 0.9x, busy 74%, steal 55% | reply 2.2x, work 0.2x, arithmetic time 1.3x, busy 81%, steal 63% |
| Last signer host ÷ median | reply 1.9x, work 1.0x, arithmetic time 1.0x, busy 74%, steal 39% | reply 1.9x, work 0.3x, arithmetic time 1.1x, busy 56%, steal 29% | reply 2.1x, work 0.3x, arithmetic time 1.0x, busy 75%, steal 50% | reply 1.5x, work 0.8x, arithmetic time 1.1x, busy 66%, steal 8% | reply 1.4x, work 1.1x, arithmetic time 1.0x, busy 87%, steal 17% | reply 1.5x, work 0.4x, arithmetic time 1.1x, busy 55%, steal 20% | reply 3.3x, work 0.2x, arithmetic time 1.0x, busy 86%, steal 67% |

### Faults at 40,000/s

In one run of 95 s, a host of groups, one of signers, a witness's and a coordinator's were each paused for 3 s. Others of each role were then cut off for 3 s, and then lost power and restarted after 3 s.
**All 3,799,515 sessions were signed,** with a p50 of 77 and a p99 of 353 ms. The slowest took 1,161 ms in the first second, before any fault, and 775 ms during one. Which coordinator led was not recorded.
The run was not repeated at 100,000/s, which these machines do not hold without a fault.
