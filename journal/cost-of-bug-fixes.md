# What the bug fixes cost together

`8f30687` and `628c989` ran alternately, three times each, on an otherwise idle virtual machine with 32 AMD EPYC threads. Each load ran for 3 s on
`topologies/large.toml`, through `measure_load` of `benchmarks/`. Channel updates used 5,000 channels, and 30,000 in the overload. Replies were delayed, except in the rows with held requests.
The table has medians, with ranges in parentheses. Neither commit missed a session at these rates.

| Load | p99 before, ms | p99 after, ms | CPU per session before and after, ms |
|---|---|---|---|
| 4,000/s | 20.5 (20.5 to 21.0) | 21.2 (20.5 to 21.5) | 2.97; 2.96 |
| 4,000/s, held requests | 55 (54 to 61) | 55 (51 to 99) | 3.95; 3.97 |
| 4,000/s, channel updates | 66 (57 to 74) | 61 (59 to 64) | 3.87; 4.07 |
| Replicated, 4,000/s | 26.2 (26.0 to 27.0) | 27.6 (26.3 to 28.8) | 3.51; 3.65 |
| Replicated, held requests | 75 (67 to 80) | 71 (71 to 78) | 4.52; 4.58 |
| Replicated, channel updates | 89 (88 to 114) | 124 (106 to 157) | 5.90; 6.36 |
| 12,000/s | 71 (71 to 85) | 74 (73 to 81) | 2.05; 2.04 |

| Overload | Signed per second before | After |
|---|---|---|
| 40,000/s | 16,734 (15,682 to 18,254) | 16,496 (16,420 to 16,824) |
| 16,000/s, channel updates | 10,832 (10,268 to 12,971) | 11,883 (11,520 to 12,007) |

Ordinary sessions cost about the same. Channel updates cost 5 to 8% more CPU, presumably for the check before a claim; no fix was timed alone here.

The same comparison with `037f8c8` had shown a p99 of 299 ms for channel updates, against 69 ms. A [delayed reply to a check was never repeated](bugs/reservations/slow-check-reply-is-not-repeated.md).

One extreme overload got worse. A signer ran for 2 ms in every 150, under 6,000 sessions/s for 6 s, three times per commit on a busy machine. `8f30687` signed 6,302 to 7,551 sessions
and answered up to 421 with `outcome_unknown`. `4726232` signed 3,762 to 4,925, and answered 4,252 to 6,603 that way. The rest were rejected. The likely cause is that stalls no longer count as overload.

## With answers that wait for their bookmark

`8f30687` and `36e8d4b` ran in the same way, at 4,000 sessions/s with delayed replies. The PostgreSQL rows are of `7b0bd8b`, with three coordinators,
one local server and no replicas. No run missed a session.

| Load | p99 before, ms | p99 after, ms | CPU per session before and after, ms |
|---|---|---|---|
| Embedded | 20.5 (19.6 to 21.4) | 23.2 (22.7 to 24.3) | 2.87; 2.97 |
| Embedded, channel updates | 63 (63 to 65) | 83 (80 to 92) | 4.03; 4.74 |
| Replicated | 26.9 (25.8 to 27.0) | 32.0 (31.4 to 32.7) | 3.46; 3.80 |
| Replicated, channel updates | 122 (108 to 130) | 460 (457 to 514) | 6.30; 7.05 |
| PostgreSQL | 27.9 (26.9 to 28.2) | 30.0 (29.5 to 31.9) | 3.13; 3.22 |
| PostgreSQL, channel updates | 68 (67 to 69) | 126 (125 to 142) | 4.82; 5.36 |

Replicated channel updates now take 28 of the 32 threads, and their slowest session took 559 ms. They wait for a bookmark four times,
carry their request in the check, and are validated before it. No fix was timed alone.

Not measured: held rates, a synchronous standby, audit logs, approvers and the watcher's further queries.

## With kept replies and exchanged bookmarks

`8f30687` and `4005f42` ran in the same way, with the same three layouts. No run missed a session. Steal time reached 9% in the second pair, which has the worst figures of both commits.

| Load | p99 before, ms | p99 after, ms | CPU per session before and after, ms |
|---|---|---|---|
| Embedded | 22.7 (22.4 to 23.3) | 26.3 (25.9 to 30.4) | 3.28; 3.35 |
| Embedded, channel updates | 72 (69 to 73) | 143 (107 to 158) | 4.23; 4.66 |
| Replicated | 31.1 (30.9 to 32.2) | 34.6 (34.3 to 43.2) | 3.95; 4.27 |
| Replicated, channel updates | 216 (160 to 277) | 560 (405 to 817) | 6.07; 6.92 |
| PostgreSQL | 28.5 (28.1 to 37.7) | 31.2 (30.7 to 34.7) | 3.32; 3.51 |
| PostgreSQL, channel updates | 74 (73 to 82) | 146 (146 to 214) | 4.41; 5.00 |

The slowest session took 880 ms.

Held rates of the same two commits, with delayed replies and without IFMA, in sessions/s. Each cell has three alternating searches with runs of 3 s. The first pair had up to 11% steal time, and the others at most 2%.

| Scenario | Before | After |
|---|---|---|
| `held-rate-slow` | 9,305; 11,631; 11,631 | 9,839; 11,000; 11,000 |
| `replicated-held-rate-slow` | 6,620; 9,783; 10,344 | 6,620; 8,275; 9,252 |
| `channel-held-rate` | 3,578; 5,000; 4,472 | 3,578; 3,783; 3,783 |

A held rate needs a p99 within 100 ms. At 4,000 sessions/s, channel updates now exceed that on this machine, and stay well within the target of 2 s.

`a9d1bdb`, which adds key hashes to each commit, then ran against `8f30687` with at most 2% steal time. No run missed a session, and the slowest took 603 ms.

| Load | p99 before, ms | p99 after, ms | CPU per session before and after, ms |
|---|---|---|---|
| Embedded | 21.6 (21.2 to 22.6) | 25.5 (24.7 to 26.3) | 3.07; 3.20 |
| Embedded, channel updates | 68 (67 to 70) | 102 (101 to 115) | 3.92; 4.52 |
| Replicated | 28.5 (27.7 to 29.0) | 33.8 (32.8 to 35.2) | 3.68; 4.09 |
| Replicated, channel updates | 104 (77 to 123) | 539 (514 to 542) | 6.00; 6.97 |
| PostgreSQL | 25.9 (25.9 to 27.3) | 31.7 (30.3 to 31.9) | 3.13; 3.23 |
| PostgreSQL, channel updates | 66 (64 to 67) | 139 (138 to 154) | 4.33; 5.09 |

## With stored decisions

`18be45ba` writes a decision before each claim if it has peers, and starts no tail probe behind a queue. It ran against `8f30687` in the same way, also with
held requests. No run missed a session, and the slowest took 940 ms. Steal time was at most 5%, except for 11% in one run of `8f30687`.

| Load | p99 before, ms | p99 after, ms | CPU per session before and after, ms |
|---|---|---|---|
| Embedded | 22.2 (20.3 to 23.4) | 24.9 (23.6 to 26.9) | 3.07; 3.22 |
| Embedded, held requests | 62 (57 to 74) | 124 (97 to 143) | 4.09; 4.25 |
| Embedded, channel updates | 65 (57 to 70) | 108 (93 to 109) | 4.01; 4.64 |
| Replicated | 28.4 (25.9 to 29.3) | 34.6 (34.1 to 36.3) | 3.76; 4.14 |
| Replicated, held requests | 73 (70 to 103) | 82 (81 to 100) | 4.68; 5.33 |
| Replicated, channel updates | 88 (82 to 164) | 637 (558 to 886) | 5.84; 6.87 |
| PostgreSQL | 26.2 (25.9 to 28.3) | 30.9 (30.8 to 34.3) | 3.09; 3.37 |
| PostgreSQL, held requests | 72 (70 to 74) | 76 (73 to 86) | 4.11; 4.40 |
| PostgreSQL, channel updates | 63 (60 to 69) | 166 (148 to 196) | 4.25; 5.00 |

Held requests were not timed on the commits in between, so the cause of the embedded store's higher p99 is unknown. Replicated channel updates leave little room on this machine:
with 8% steal time, `29223806` had a session of 1,015 ms. Held rates were not measured again.
