# One machine against `21bc6881`

## Method

`afb7d961` and `21bc6881` ran alternately, three times each, on 32 virtual AMD EPYC threads without IFMA: `large.toml`, replicated, default settings. Times are in ms.

Three full searches per build and model would take 45 minutes. Instead, four runs of 5 s chose a first rate. Each round then made one run of full length, 10% higher or lower, or between
the highest held rate and the lowest other one. So each held rate rests on one run, and its neighbors bound it.

## Runs

| | `21bc6881` | `afb7d961` |
|---|---|---|
| Delayed replies: rate, p99 | 7,400, 104; 6,700, 39; 7,000, 44 | 10,200, 103; 9,300, 53; 9,700, 65 |
| Held requests: rate, p99 | 4,500, 329\*; 4,100, 71; 4,300, 66 | 6,000, 83; 6,600, 98; 7,300, 143 |
| 4,000/s for 30 s: CPU | 4.03\*; 3.66; 3.64 | 3.80\*; 3.40; 3.44 |
| The same: p99 | 42\*; 31; 30 | 56\*; 27; 28 |
| 10 ms links, 500/s for 10 s: healthy p99 | 114; 112; 111 | 88; 87; 88 |
| The same with held requests | 329; 336; 332 | 318; 309; 307 |

\* Steal time of 3 to 11%.

## Targets

| Quantity | Target | Result | Verdict |
|---|---|---|---|
| Held rate, delayed replies | 1.5 times | 1.39 | Missed |
| Held rate, held requests | 1.5 times | 1.53 at most | Not established: the old build's only failure had 11% of steal time |
| CPU at 4,000/s, at no higher p99 | 0.7 times | 0.94, with 0.9 times the p99 | Missed |
| p99 with held requests ÷ healthy p99, 10 ms links | 1.85 | 3.5 to 3.6, against 2.9 to 3.0 | Missed. Both latencies fell, and the healthy one by more. |
| Two signers and three coordinators, 100,000/s for 60 s | p99 within 100 | 73, in one run | Met |

The attempts and the roofline for the CPU time and the held rate are in [profile-guided-build](profile-guided-build.md), and earlier ones for held requests in [hedging](hedging.md).
At 4,000/s the coordinators save 27%, groups and signers 4 to 7%, and the witnesses cost 75% more, since they now include the store's.

Runs of 5 s flatter both builds: the new one held 10,500/s in them, and not 10,200/s for 50 s.

## Channel updates

Single runs of `afb7d961` on a second machine of that kind, each beside ordinary sessions in one cluster, for 60 s. The p99 in this table is that of all sessions, not of the slowest call.

| Quantity | Target | Embedded | Replicated | PostgreSQL |
|---|---|---|---|---|
| p99 at 4,000/s ÷ that of ordinary sessions | 2 | 77 ÷ 23.5 = 3.3 | 95 ÷ 28.3 = 3.4 | 94 ÷ 28.7 = 3.3 |
| CPU ÷ that of ordinary sessions | 1.25 | 1.30 | 1.57 | 1.22, without the server |
| Held rate ÷ that of ordinary sessions | 50% | Not measured | No run held it | Not measured |
| Signed at 22,000/s ÷ signed at 8,000/s, 15 s each | 80% | Not measured | 6,189 ÷ 6,132 = 101% on a third machine; 4,309 ÷ 6,438 = 67% with 7% of steal time | Not measured |

Replicated, the slowest call had a p99 of 100.4 at 4,000/s, 106 at 4,900/s, and 228 at 3,900/s with 1% of steal time. In each overloaded run, 300 to 730 calls ended as `outcome_unknown`.

## Discarded runs

The first runs of HTTP, unary gRPC and synced audit logs had 14 to 28% of steal time, and a p99 of 109, 49 and 131 at 4,000/s. The published ones repeat them on the third machine.

## With IFMA

Other load disturbed the runs with delayed replies on that machine, and the worst left 1,169 sessions unsigned at 16,200/s. The last one held 13,400/s, at 1.36 ms of CPU. They are not published.
Afterwards, with 2 to 3% of steal time, held requests had a p99 of 99 at 10,700/s and 117 at 11,800/s, and 4,000/s as channel updates had 55.
`f909ecd` had published 22,991 and 11,776/s from runs of 3 s. No alternating run compared the two on that machine.
