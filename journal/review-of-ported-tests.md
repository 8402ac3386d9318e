# Review of the tests ported to store witnesses

When [store witnesses](store-witnesses.md) replaced bookmarks, many fault tests were ported, changed or deleted. A model that wrote none of those changes
reviewed them at `70888992`. It ran nothing, so every finding comes from reading, and describes that commit.

## Method

The review read the difference from `21bc6881` in the scenarios, the cluster tests and the simulator's tests: 209 files, of which 186 were modified, 11 renamed and 12 deleted.
Many changed only an import, a comment or a mark. For each test it asked whether the fault is still injected, whether the assertion can still fail, and whether a limit,
the timing, the workload or a seed was loosened. For each deletion it looked for another test of the behavior. It also searched the unchanged scenarios for a dependence on
plaintext backups, on `store recover`, and on a retention clock that starts by itself.

## Findings

There were 14. A name that ends in `.rs` is a file of the simulator's tests; the others are scenarios.

| Kind | Test | Weakening | Proposed repair |
|---|---|---|---|
| Fault missing | `lagging_witness_blocks_full_member` | No call has a UUIDv7, so retention never starts. | Start its clock, and require a horizon. |
| | `corrected_clock_accepts_older_store` | The same | The same, with a short period |
| | `clock_behind_horizon_accepts_older_store` | It takes the counter of the waiting period for a horizon. | A short period, and a metric above 10^9 |
| | `repeat_on_full_primary_has_no_bookmark` | The first call is answered, so no repeat meets an unwitnessed record. | Drop the reply to the commit. |
| | `resumed_coordinator_serves_old_store` | It pauses the signers, which no longer hold evidence. | Also pause the witnesses. |
| Assertion cannot fail | `blocked_witness_file_stops_answers` | SIGTERM goes to a process whose disk works. | Send it to the witness too. |
| | `slow_audit_log_grows_spool` | Only the deleted spool could duplicate lines. | Require a line for each signed session. |
| | `refused_restore_accepts_promotion` | The witnesses refuse the standby whatever the restore changes. | Compare the tables before and after it. |
| Loosened | `spare_capacity.rs`, hedges | One late call in 400 is allowed, instead of none. | None while it is [an open bug](bugs/blame/hedges-use-up-spare-capacity.md) with an expected failure |
| | `overload.rs`, `measure_goodput` | It interpolates over a gap of any length between answers. | Limit the gap to 1 s. |
| | `claims.rs`, stalled decision | The peer gets another call, unchecked, and 20 s. | Check that answer, and wait only for the claim's timeout. |
| | `checkers.rs`, group verification | A script without a control run replaces the search of random seeds. | Add the control run, and keep the search as a long test. |
| | `last_coordinator_never_finds_reservation_lost` | It needs `store coordinators --remove`, and removes the running coordinator too. | Remove only stopped ones. Keep the former test as an expected failure, or show why no fix exists. |
| Deleted | `old_coordinator_deletes_late_release` | Its control run was the only directed test found of retention keeping `released/ID`. | A unit test of `select_expired_keys` |

The unchanged `slow_postgres_link_blocks_other_coordinator` does not start the retention clock either.

## Outcome

Another model repaired 13 of the findings, and started the retention clock in `slow_postgres_link_blocks_other_coordinator`. The allowance of the hedges stays, beside its expected failure.
No repair exposed a bug. Each repaired scenario passed with its fault and with `--control`, on a machine under heavy load.

| Test | Repair |
|---|---|
| The three with retention | `wait_for_horizon` requires a horizon above 10^9. The two with a wrong clock now have a period of 3 s instead of 60 s, which the waiting period would otherwise add. |
| `repeat_on_full_primary_has_no_bookmark` | All four drop the commit's reply, and require a record without an answer. Another read or the periodic check can still witness it before the repeat, so a fifth test repeats at once and then kills the coordinator. |
| `resumed_coordinator_serves_old_store`, `blocked_witness_file_stops_answers`, `slow_audit_log_grows_spool`, `refused_restore_accepts_promotion` | As proposed, in addition to their former checks |
| `overload.rs` | As proposed |
| `claims.rs` | The peer's first call must answer `outcome_unknown`. The second follows when the timeout in the stored claim has elapsed. |
| `checkers.rs` | The control run is back. The search is an ignored test, which found the planted bug after 206 s. |
| `last_coordinator_never_finds_reservation_lost` | It removes only stopped coordinators. [No design](bugs/reservations/last-coordinator-never-finds-reservation-lost.md) can omit that command. |
| `select_expired_keys` | A unit test, which fails if the sweep takes `released/ID` for a nonce ID |

Only that unit test and the tests of `checkers.rs` were also run with a safeguard removed.

## Accepted changes

- Of the other 11 deleted files, four have a successor with store witnesses. Six ran releases before `21bc6881` beside current nodes, which is no longer supported, and one tested the audit spool.
- `unrecorded_freeze_is_lifted` now repeats a `freeze` that failed without witnesses. [No design keeps](witness-freezes.md#what-remains) a freeze that never left the restored machine.
- `blocked_audit_log_hangs_calls` waits up to 1 s longer, the documented time after which a write counts as blocked.
- The witnesses alone would make `damaged_synced_log_passes_as_torn_tail` pass, and closed IDs `interrupted_postgres_restore_is_accepted`. The stores' own tests check those two safeguards in isolation.

## Common cause

Most of the first eight findings have a precondition that the test never checked. When the evidence moved to the witnesses, or the retention clock began to wait for a client,
the test kept passing without its fault. A `require` for the faulty state would have failed instead.

## Second review: the binding request, fetches and reconciliation

A model that wrote none of the changes read the tests, checkers and scenarios in `20c0f02e..8b682feb`, except new test files and unit tests inside source files. Deleted files were
compared with their successors by test name. Most changes follow the design or are stricter: the checkers lost their excuses for recovered forks, takeovers, and losses at groups.

### Repaired

| Test | Weakening | Repair |
|---|---|---|
| `revoked_approver_still_approves` | Its fault was replaced, which hid [a regression](bugs/access/revoked-approver-still-approves.md). | The signer is fixed, and both faults run. |
| `corrupt_key_block_stops_cancellations` | Nothing showed that the damage existed. No scan is needed any more, so the dropped check had to go. | A lookup of the block's last key must fail. |
| `older_disk_lifts_revocation` | It waited 4 s instead of 6 s, counted from a restart of every process, and ignored the result of a wait. | 6 s after the signers are ready, and a `require` |
| The simulator's checker of losses | A different request excused a loss that preceded it. A node without capabilities excused any group's restart. | The request must come first, and the node must be a holder. |

`RARE_SIGNER_SHAPES` exempted a final failure of a fetch, which no signer could send. Since `66de8726` one can, with a test.

### Still looser

| Test | Change | Judgment |
|---|---|---|
| `may_lose_cancellation` | Any node without capabilities excuses a lost cancellation, even without a fault. | Wider than its reason. It should need a fault and a holder. |
| `waits_for_rate_limit`, `may_lack_slot`, `has_moved_after_no_result` | New excuses for rejections, blame and losses | Each has a real cause. The first accepts a limit in any tree, and the last ignores the order of the calls. |
| The fault harness's losses | Different requests excuse any loss of their nonce, in any order. The run with paused witnesses no longer forbids every loss. | It follows the design, and has planted violations. The order should count. |
| The simulated store | A scan never fails or stalls. | A gap for the scans of write intents |
| `timeout_of_a_healthy_child_violates_promise_4` | A script with a control replaces the seeds and `LostHeartbeats`. | It tests the checker, but no longer that seeded runs find a false timeout. |
| `attempt_outlives_its_call`, two other tests with a slow leaf, `burst_waits_for_a_rate_limit` | Calls get 20 s instead of 2 s. | A real cost of the design: no attempt outlasts its call, so a signer that holds every request for longer needs a longer timeout. |
| `removed_child_completes_a_sent_attempt` | It now answers `outcome_unknown`, and signs once the tree is back. | A weaker outcome that loses nothing |
| Tests that sign after `failed` | They repeat the request, since another one now loses the nonce. | A narrower promise, which its own test states |
| `slow_approver_limits_ordinary_sessions` | Deleted for an expected failure in the simulator | The bug stays open, but no test has real processes. |
| `refusal_flood_delays_sessions` | It counts reports instead of timing sessions. | Strict now, but it tests a cause, and its control cannot fail. |
| `repeat_names_culprit_of_ended_fault` | It forbids only the recovered signer, and no longer requires that one was ever named. | It can still fail, but could pass without its first fault. |
| `late_attempt_overtakes_takeover` | It no longer waits for the late attempt to arrive. | The same |

### Accepted

`takeovers.rs` and the signer's `checks.rs` have successors in `concurrent_runs.rs` and `binding.rs`, except for the tests of removed mechanisms. Two tests are inverted with the design: reserved requests
share the approver's concurrency limit, and a full link refuses them but keeps their nonces. `paused_group_blames_healthy_child` pauses both replicas, since one alone no longer causes a failure.
`af2cd488` moved the first seeds of 16 searches for removed safeguards, which must still find their violations.
The example channel's count of signatures is a range, because reconnections repeat a commitment.

The same review read the signer. It found one defect of the audit log, [now fixed](binding-sign.md): after `signed` and a refused repeat, a later repeat sent the kept reply without a line.
The log then read as if the signature had been withheld.

## Third review: scripts that no longer run unchanged

Twelve scripts that reproduced bugs of `21bc6881` fail at `b599022e`, each before its verdict. A model reader that wrote none of the fixes compared each with the project's test,
and ran the scenarios on that build. It read the two Rust tests without running them. No script exposed a bug of the product.

| Script | Why it fails | The project's test | As strict? |
|---|---|---|---|
| `restored_host_reuses_nonce` | Its preload library was not built. With that, it passes. | Same name | **Now.** The test left the store witnesses running, so the store was refused and no signer was asked. It restores them too, and requires a signer's refusal. † |
| `partial_backup_accepts_foreign_table` | It signs with arbitrary IDs, which `store recover` now closes. | Same name, new; `table_file_of_another_store_is_never_read` | Stricter: the backup lacks the foreign signature even among unverified results. † |
| `partial_backup_misses_lost_flush` | `store export` exits with 1, since the restore withholds the results. | Same name | Stricter: a warning does not excuse the erased signature. |
| `removed_address_hides_late_leaf` | It waits for a count of reservations that now includes kept replies. | Same name, new; `repeats_name_the_late_leaf_below_a_removed_address` | Yes, and without the pause of 2 s before the repeats. † |
| `devices_without_bookmarks_admit_old_store` | Bookmarks are gone. | `devices_admit_old_store`, new | Yes. It requires the refusal instead of repeating the call for 8 s. `older_disk_admits_old_store` has no devices. † |
| `peer_withholds_last_record_of_crashed_writer` | No store witnesses | `peer_withholds_last_records_of_crashed_writer` | **Now.** It had one trial, kills 0.1 s apart and a limit of 15 s. It has the script's five trials, simultaneous kills and 8 s, and also kills a witness. It omits the idle 3 s before each trial. |
| `query_of_lost_reservation_answers_not_found` | The same | `peer_deletes_lost_reservation_during_query`, new | Yes. The scenario of the script's name checks how long `lost` lasts, but has no PostgreSQL and no peer. |
| `full_notify_queue_stops_verdicts` | The same | In `postgres_limits_stop_verdicts` | Stricter: a warning does not replace the verdict. That is due within 8 s, instead of at the third call after 2 s. |
| `read_only_database_blocks_lookups` | The same | In `postgres_needs_no_operator` | Stricter: also after a restart, and signing must resume. |
| `self_promoted_primary_is_refused` | The same | In `postgres_needs_no_operator` | Yes, and it adds a lookup. |
| `wal_archiver_blocks_start` | The same | In `postgres_needs_no_operator` | Yes |
| `unanswered_address_stops_fenced_store` | `failover_is_fenced` is refused. | `unanswered_address_stops_store` | Yes, without that setting |

† The scenario also ran against `21bc6881`, and violated its promise. For that run, the backup's scenario omitted `--include-unverified-results`, which that release lacks.

The six new or changed scenarios passed 5 of 5 runs, and once with `--control`.
