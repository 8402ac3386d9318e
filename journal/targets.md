# The targets since `21bc6881`

The final code is `31f0878e`. Speed figures are from `afb7d961`, which differs by eight lines in two fixes, unless a row names another commit. Times are in ms.
Most rows rest on one run. Each linked entry has the method, the other runs and the attempts.

## Losses and checks

| Target | Result | Verdict |
|---|---|---|
| No known loss or wrong answer without a proof that it has no fix | A [resumed PostgreSQL coordinator](bugs/reservations/resumed-coordinator-cancels-reservations.md) loses reservations, and a fix exists. [Two restarts during a freeze](bugs/reservations/table-needs-its-witnesses.md) lose them too, with an argument but no proof. | **Missed** |
| No known reuse of a nonce within the security model's assumptions | None in any check | Met |
| Store witnesses replace bookmarks, and the stores of four releases open | [Built](store-witnesses.md) for all three stores, with fixtures in CI | Met |
| 10,000 seeds pass without a new excuse | [All pass](soak.md#the-simulator), after one fix of the product. Two rules were widened, for causes that the manual lists. | **Missed** in its second half |
| An independent check on each store, with single faults, pairs and the upgrade | [3.8 million calls and 1,259 faults](independent-check.md) broke no rule. It found the first row's bug. | Met |
| The same on many machines | 289,263 calls and 7 faults, beside 19,000 sessions/s, at `afb7d961` | Met, with fewer rules and a fifth of the target rate |
| An hour of faults, with each process's memory | [No violation](soak.md#the-hour) in 576,932 sessions and 2,145 faults at `afb7d961`. The coordinator reached 804 MiB and still grew, and about 200 MiB of that is unexplained. | Met for the promises, **missed** for memory |
| The simulator finds each removed safeguard of the store witnesses | All 26 planted removals, and [four of eight further ones](store-witness-simulation.md#removed-safeguards). Unit tests find the other four. | **Missed** |
| Fuzzing of the new parsers | [Ten targets](soak.md#fuzzing), and no bug in the product | Met |

## [Channel updates](final-speed.md#channel-updates)

| Target | Result | Verdict |
|---|---|---|
| p99 at 4,000/s: 2 times that of ordinary sessions | 3.3 embedded, 3.4 replicated | **Missed** |
| CPU: 1.25 times | 1.30 embedded, 1.57 replicated | **Missed** |
| Held rate: 50% | No full-length run held one. Earlier short runs gave 38%. | **Missed** |
| 80% of the capacity at three times that, and the rest `overloaded` | 101%, or 67% with 7% of steal time. 0.5% of the errors are `outcome_unknown`. | Met for the rate |
| Within 2 s while a coordinator is killed or paused, and no nonce lost | 364 at `cb01160c` | Met |
| PostgreSQL is no slower | [Equal](channel-update-path.md#targets), but its server takes a quarter more CPU | Met |
| 120,000 reservations, queries or releases in seconds, without disturbing sessions | 30, 18 and 15 s, with the sessions' p99 at 37 to 44 instead of 28 | **Missed** |

## [Shared reservations](operating-replicated-signers.md#measurements)

These are from `c6eabbb3` and its parents.

| Target | Result | Verdict |
|---|---|---|
| A rolling restart keeps 120,000 reservations | All | Met |
| Every session at 4,000/s within 2 s, under faults of processes and sites | 400, on `custody.toml` | Met |
| p99 with held requests within 100 | 71 to 74 for the slowest call, and 110 to 114 for a whole update | Met for a call |
| One partial signature per public nonce in 1,000 kills, rollbacks and clones | No reuse in 2,010 | Met |
| The table costs at most a third of the held rate | 24% on `custody.toml`, in runs of 10 s. `large.toml` may lose more. | Not established |

## [One machine](final-speed.md)

| Target | Result | Verdict |
|---|---|---|
| 4,000/s on each store | p99 of 24, 28 and 29 | Met |
| Held rate with delayed replies: 1.5 times | 1.39 | **Missed** |
| Held rate with held requests: 1.5 times | At most 1.53 | Not established |
| CPU at 4,000/s: 0.7 times | 0.94 | **Missed** |
| Held requests over 10 ms links: 1.85 times the healthy p99 | 3.5 | **Missed** |
| Two signers at 100,000/s for 60 s: p99 within 100 | 73 | Met |
| A fifth of the CPU time of bare libsecp256k1 | 2.4 per signature, against 3.1 beside the load and 2.2 alone, without IFMA | **Missed** |
| Time the other paths, and fix the worst gap | [Copies of a store](other-paths.md) are 1.7 to 2.6 times as fast | Met |

## [60 machines](dividing-60-machines.md)

| Target | Result, with five coordinators | Verdict |
|---|---|---|
| 40,000/s: p99 within 100 | 169 to 321 | **Missed** |
| 100,000/s for ten minutes: all within 2 s, p99 within 250 | 99.43%, 1,224, with `log_retention_s = 30` | **Missed** |
| The same while one machine of each role fails | 94.4% in 108 s. At 50,000/s, all. | **Missed** |
| Channel updates at 40,000/s | 45%, or 75% with three coordinators, which sign all of 20,000/s | **Missed** |

## [Clients and operators](installed-trial.md)

| Target | Result | Verdict |
|---|---|---|
| `ChannelSigner`, its service, BIP-373 and recovery descriptors work from installed packages | All did. The manual's example has 28 lines. | Met |
| One process holds 120,000 channels at 4,000 sessions/s | [No failure](channel-signer.md) at `31f0878e`, and a p99 of 211 per update | Met |
| A real Lightning node | [beignet](beignet-trial.md), without a chain | Met |
| The approver decides 4,000 sessions/s | p99 of 29 at `31f0878e` | Met |
| The ceremony takes four commands per owner | Three | Met |
| The session history costs at most 3% | [1.1 to 2.3% of CPU](session-history.md). Near the capacity p99 is a fifth higher, and the held rate was not compared. | Met for CPU time |
| Tests run the manual's commands | Not those of benchmarks, test tools, `ip route` and test clusters | **Missed** |

## [Structure](crate-layout.md)

| Target | Result | Verdict |
|---|---|---|
| 38,000 lines | 52,900 | **Missed** |
| No import cycle in the coordinator | None | Met |
| `ClusterVersion` and explicit queries | Built, without a command that raises the version | Met |
| Typed events, named timers, an `AttemptId` type and merged mechanisms | Not built | **Missed** |
| [CI](ci-duration.md) in 15 minutes | 23 from a fresh clone | **Missed** |
| Five consecutive passes of CI | Not run | **Missed** |
| The README's commands and `scripts/check-install` pass in a fresh clone | At `afb7d961`, the demo and the installation did, with a prebuilt RocksDB. CI runs the tests. | Met |
| A manual of 28,000 words | 28,500, from 41,700 at `21bc6881` and 50,600 at its largest | **Missed** |
