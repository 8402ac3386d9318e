# The held rate against 9d3e81e

These are figures of `972cbe9` and earlier. [Doubling the held rate](doubling-the-held-rate.md) continues from there.

`972cbe9` is the last commit with `benchmarks/delay_proxy.py`, and with these scenarios of `benchmarks/run.py`: `custody`, `cost-hold`,
`distant`, `rolling`, `outage`, `cores`, `replicas`, `depth`, `traffic`, `counterparty`, `slow` and `paused`.

## Method

[Performance](../docs/performance.md) defines the terms. The same `benchmarks/run.py` drove both
release builds with default settings, alternately, three times each, on a fresh virtual machine with 32 AMD EPYC threads
and no AVX-512 IFMA. Runs took 4 s after a warm-up of 2 s, and steal time was at most 2%. Each cell lists the runs in order.

## AVX2

| Figure | `9d3e81e` | `9b84d5c` | Result, by medians | Required |
|---|---|---|---|---|
| Held rate, delayed replies | 3,759, 4,100, 3,759 | 7,633, 7,971, 6,703 | 2.03 times | 2 |
| Held rate, held requests | The row above | 4,362, 4,177, 4,362 | **1.16 times: missed** | 1.4 |
| Peer ÷ CPU at the first rate not held, no fault | 0.72, 0.76, 0.74 | 1.49, 1.45, 1.38 | 1.45 | 1.2 |
| Peer ÷ CPU at 4,000/s, no fault | 0.62, 0.59, 0.57 | 1.14, 1.14, 1.15 | 1.14 | 0.9 |
| p99 there, ms | 30.0, 34.0, 31.8 | 33.5, 34.2, 35.1 | **34: missed** | 30 |
| p50 there, ms | 13.6, 11.4, 11.2 | 24.3, 24.0, 24.4 | 13 ms worse | |
| Coordinator's CPU there, ms | 0.236, 0.224, 0.234 | 0.164, 0.153, 0.158 | 0.68 times | |
| p99 at 4,000/s, delayed replies, ms | 127, 153, 116 | 35, 34, 34 | | |
| p99 at 4,000/s, held requests, ms | Has no such fault | 82, 70, 90 | | |

- One slow run ends a search low. The third search saw a p99 of 119 ms at 7,000/s, where the others saw 72 and 62.
- With held requests a session took 1.76 to 1.83 attempts at every rate, even at 5,657/s, where p99 was 182 to 201 ms.
  Hedges did not become narrower as the machine saturated.
- Latency limits the held rate before CPU does. At 8,400/s without a fault the service used 16 of the 32 threads, at a p50 of 60 ms.

## The same at 832ee2c

| Figure | `9d3e81e` | `832ee2c` | Result, by medians | Required |
|---|---|---|---|---|
| Held rate, delayed replies | 3,926, 3,926, 3,926 | 7,633, 8,324, 6,147 | **1.94 times: missed** | 2 |
| Held rate, held requests | The row above | 4,362, 4,000, 4,362 | **1.11 times: missed** | 1.4 |
| p99 ratio of `tail-paused` | | 3.52, 2.87, 2.18 | **2.87: missed** | 2.2 |
| p99 ratio of `tail-loss` | | 1.39, 1.59, 1.67 | **1.59: missed** | 1.5 |

- A search resolves about 4%, so 1.94 and 2.03 do not differ measurably.
- Before `f12af6e`, `tail-paused` gave 4.11, 4.16 and 3.80, and 5 of about 15,000 sessions were not signed in time.
  At `832ee2c` all of about 9,000 were.
- `tail-loss` first gave 1.30, 0.96 and 0.93, which was wrong. Its pairs shared one cluster, and a healthy run after a lossy one kept
  a p99 of 103 to 107 ms instead of 64, for an unknown reason. Each pair now has a new cluster.
- At 7,000/s audit logs added 3% of CPU, or 10% with `sync = true`. Their limit is 5% of the held rate, which was not searched with logs.

## Other workloads

Runs of 3 s at 4,000 sessions/s, on another machine of the same kind.

| Workload | CPU at `9d3e81e`, ms | At `1a30b15` | p99 at `9d3e81e`, ms | At `1a30b15` |
|---|---|---|---|---|
| 5 signers | 1.11, 1.05, 1.02 | 0.54, 0.59, 0.65 | 10, 11, 10 | **24, 26, 32** |
| 256 signers, 250/s | 97, 99, 94 | **98, 109, 107** | 34, 42, 111 | **57, 79, 57** |
| 10,000 trees | 4.23, 4.22, 4.13 | 2.24, 2.87, 2.44 | 13, 14, 13 | **23, 42, 30** |
| Unary gRPC | 5.39, 5.40, 5.38 | 2.77, 2.85, 3.29 | 33, 36, 36 | **37, 39, 53** |
| HTTP | 5.29, 5.46, 5.40 | 2.69, 3.39, 3.48 | 37, 42, 66 | **36, 60, 59** |
| Full replication | 5.94, 6.02, 5.85 | 5.08, 5.07, 6.05 | 74, 89, 86 | 26, 26, 93 |
| Its three coordinators alone | 0.44, 0.45, 0.45 | **0.53, 0.53, 0.59** | | |
| First second after idling | | | 46, 48, 51 | **37, 54, 59** |
| Counterparty, fresh nonce | 8.21, 7.73, 7.89 | 5.77, 5.83, 5.91 | 873, 736, 621 | 325, 211, 213 |
| Counterparty, reserved nonce | 8.67, 8.26, 8.73 | 5.69, 5.78, 6.72 | 17, 12, 16% unsigned | 1, 2, 11% unsigned |

Bold marks a worse median. Longer batches trade latency for CPU, which shows most on small trees. Full replication
gained the least, and now costs about twice the CPU of an unreplicated cluster. 256 signers at a low rate gained nothing.

## Runs with steal time

An earlier series, with `b48b643`, ran on a host that took 6 to 48% of the machine's CPU time, mostly above 20%. It says little
about either build, and is the reason to check steal time before a series.

| Held rate | `9d3e81e` | `b48b643` |
|---|---|---|
| Delayed replies | 375, 187, 932 | 1,625, 1,556, 2,506 |
| Held requests | | None, 250, 707 |

## The figures published with 972cbe9

These were the manual's figures at that release, with its commands. The *AVX2 machine* is a shared virtual machine with 32 AMD EPYC
threads and Linux 6.18, without AVX-512 IFMA. CPU is per session, over all service processes.

### Latency and CPU

AVX2 machine, commit `9b84d5c`, medians of three runs of
`cost held-rate-hold --duration-s 4` and `saturation --first-search-rate 7000 --duration-s 4`.

| Sessions/s | Fault | p50, ms | p99, ms | CPU, ms | Peer ÷ CPU |
|---|---|---|---|---|---|
| 4,000 | None | 24 | 34 | 2.46 | 1.14 |
| 4,000 | Delayed replies | 24 | 34 | 2.64 | 1.04 |
| 4,000 | Held requests | 33 | 82 | 4.41 | 0.66 |
| 7,000 | None | 46 | 64 | 1.91 | 1.41 |
| 8,400 | None | 60 | 87 | 1.94 | 1.51 |
| 10,080 | None | 73 | 215 | 2.08 | 1.45 |

Every session was signed in time at each of these rates.

| At 4,000/s without a fault | Coordinator | Groups | Signers | Witnesses |
|---|---|---|---|---|
| CPU, ms | 0.16 | 0.75 | 1.50 | 0.05 |
| Largest process, MB | 68 | 51 | 43 | 27 |

### Medians of the other workloads

AVX2 machine, commit `1a30b15`, 4,000 sessions/s without a fault, medians of three runs of
`trees transports replicated after-idle counterparty --duration-s 3`.

| Workload | p50, ms | p99, ms | CPU, ms |
|---|---|---|---|
| 5 signers | 17 | 26 | 0.59 |
| 256 signers in 16 groups, at 250 sessions/s | 31 | 57 | 107 |
| 10,000 trees of 10 out of 50 signers | 16 | 30 | 2.44 |
| Unary gRPC | 28 | 39 | 2.85 |
| HTTP | 36 | 59 | 3.39 |
| Two replicas of each signer and group, three coordinators | 16 | 26 | 5.08 |
| The first second of load on a new cluster that idled for 2 s | | 54 | |
| Counterparty, fresh nonce | 95 | 213 | 5.83 |
| Counterparty, reserved nonce | 166 | 1 to 11% rejected | 5.78 |

Counterparty sessions at this rate saturate the machine.

### Loss of a process

AVX2 machine, commit `832ee2c`, one run of `failover`: 4,000 sessions/s with two replicas of each signer and group and
three coordinators. Each process was down for 3 s. No session failed or was late.

| Process | Slowest session when killed, ms | When paused, ms |
|---|---|---|
| Signer | 66 | 100 |
| Group | 37 | 76 |
| Witness | 114 | 290 |
| Follower | 34 | 237 |
| Leader | 104 | 322 |

### Audit logs

AVX2 machine, commit `832ee2c`, medians of three runs of `audit-log --rate 7000 --duration-s 3`, with delayed replies.
Held requests were not measured.

| [Logs](../docs/operations.md#audit-logs) on every signer and the coordinator | p99, ms | CPU, ms |
|---|---|---|
| None | 69 | 2.12 |
| `sync = false` | 69 | 2.19 |
| `sync = true` | 77 | 2.32 |

### Tail latency with 10 ms per link

```sh
cargo build --release --features fault-injection
python3 benchmarks/run.py tail-replies tail-held --rate 500 --link-delay-ms 10
```

Each `tail-*` scenario runs `topologies/large.toml` with a round trip of 10 ms on the client's link and on
every link of the tree. It alternates three runs without the fault and three with it, and prints the ratio of
each pair's p99. The machine must be otherwise idle: noise raises both figures and hides the difference.

These are ranges of the three pairs at 500 sessions/s, on the AVX2 machine. The build is commit `e885244`
with the 9 ms batch interval of `5599a18`, and `832ee2c` in the last two rows.

| Scenario | Fault at every leaf | Healthy p99, ms | p99 with the fault, ms | Ratio | Attempts per session |
|---|---|---|---|---|---|
| `tail-replies` | 1% of the replies are 250 ms late | 63 | 73 | 1.15 to 1.16 | 1.01 |
| `tail-held` | 1% of the requests are held for 250 ms | 62 to 63 | 116 to 117 | 1.84 to 1.87 | 1.80 |
| `tail-reserved --duration-s 6` | Late replies, with a reserved nonce | 72 to 73 | 78 to 80 | 1.07 to 1.10 | 1.00 |
| | Held requests, with a reserved nonce | 72 to 74 | 315 to 316 | 4.26 to 4.39 | 1.00 |
| `tail-approver` | 1% of a gRPC approver's answers are 250 ms late | 64 | 74 to 75 | 1.16 to 1.17 | 1.01 |
| `tail-paused --duration-s 6` | Each of two replicas is paused 1% of the time, for 200 ms | 61 | 134 to 216 | 2.18 to 3.52 | 1.14 to 1.33 |
| `tail-loss --duration-s 4` | 1% of the packets are lost | 64 | 90 to 106 | 1.39 to 1.67 | 1.00 |

`tail-loss` drops 1% of the packets that a leaf sends to its parent and witnesses, in a private network namespace. It needs root, `ip` and `nft`.
`tail-loss-old-kernel` repeats it without the socket option, and `tail-loss-route` then adds `rto_min` to the routes.

With three coordinators, the healthy p50 is 7.1 to 7.2 round trips of a link through any of them (`round-trips --duration-s 3`).
