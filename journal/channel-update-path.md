# The path of a channel update

## Problem

After [the binding Sign](binding-sign.md), updates at 4,000 sessions/s still had 3.6 to 7 times the p99 of ordinary sessions, and 1.7 times their CPU.

| Call | Sequential store operations at `577afc1a` | Now | Trips through the tree |
|---|---|---|---|
| Ordinary session | Peek, outcome | The same | 1 |
| Sign theirs | Read, outcome, read of the completion | Peek, outcome | 1 |
| Complete ours | Read, claim, read of the reservation, outcome | Peek, claim, outcome | 1 |
| Erase | Read, erasure | The same | 0 |
| Reserve | Peek, insertion | The same | 1 |

A *peek* is a local read that nobody checks. Every other operation takes a quorum of the store, and a write then takes one round trip to the store's witnesses.
The last three calls are one round trip for the client, so an update waited for 7 such operations, and now waits for 3. `each_call_of_an_update_waits_for_one_trip_and_its_writes` counts them.

One linearizable read also made its whole batch linearizable, and the three coordinators' batches then left at different times. Peeks now have their own operation.

## Why each omitted wait is safe

The tests are in the simulator's `unchecked_reads.rs`. Where a row names a guard, its test fails without that.

| Omitted | It guarded against | Why no answer changes | Test |
|---|---|---|---|
| The linearizable first read of a counterparty session with a pooled nonce | A repeat of a recorded or erased session reaches the signers. | The insertion returns the earlier record, and calls are answered only from that. The new partial signature never leaves the coordinator, and the client could get one under a new ID anyway. A call with the counterparty's part still reads linearizably, since a miss would reject it. | `lagging_coordinator_returns_no_erased_result` |
| The read of the completion after that insertion | The session is completed or erased already. | Guard: the stored outcome is this call's own. Its nonce was fresh, so the record did not exist before the call, and any completion or erasure is concurrent with it. Two runs with a reserved nonce compute the same outcome, so they still read. | `lagging_coordinator_finds_the_completion_or_its_interrupted_erasure` |
| The wait for the first reads of a session with a reserved nonce | The reservation is one that a failover has lost. | Both reads still run, beside the trip. Guard: the attempt's result and errors wait until they return no session and the same bytes. Otherwise a valid counterparty would be blamed for the wrong nonce. | `reservation_that_a_failover_has_lost_gives_no_answer` |
| | The session ID is used. | The call ends without a claim. Guard: the nonces of its attempt are not released. They may be bound, as after `failed`. | `used_session_id_on_a_lagging_coordinator_spends_no_reservation` |
| | The reservation has ended. | Only the claim ever decided that, since the record shrinks late. | `lagging_coordinator_signs_with_a_new_reservation_and_not_with_a_released_one` |
| | The store is down, and a top-level device signs once. | Guard: such a tree waits for the reads. Its reply would stay with a coordinator that cannot record it. | `coordinator_without_a_store_spends_no_nonce_of_a_top_level_device` |
| The read of the reservation after a claim | Retention deletes a released reservation and its release, and a late claim then wins. | Retention deletes only keys below the horizon, in a commit that has that horizon, and a recovery removes only closed keys. The claim's snapshot has both values. Guard: the read remains for such a key. | `claim_after_retention_has_deleted_a_release_gives_no_signature` |

Rejected:

| Option | Reason |
|---|---|
| Insert the reservation again beside the claim, in place of both of its reads | After a peek at a lost commit, that creates an unconfirmed reservation, or claims another client's. It also writes 400 more bytes to the log. |
| An erasure starts from a peek | Its tombstone copies the owner and digest. After a failover it would overwrite another record of that ID. |
| Releases to the holders in place of the two cancellations | The family's cancellation frees unrecorded attempts, and only the attempt's own reaches a device below a restarted group. Both were made cheap instead. |

## Frames and tables

| Finding | Change |
|---|---|
| A group forwarded a cancellation at once, with the signing requests before it. Under updates every frame has one, so it never waited for its other parents. Reservations did not wait either. | Both join the batch. |
| Standbys get only cancellations, and woke up for them every 10 ms per link. | They cause at most one frame per 100 ms. The first after a pause, and releases to the holders, still leave within 10 ms. |
| Each update caused at least eight hashes and B-tree searches at every replica of a signer, for its four cancellations. | A hash table, and no hash with one parent or an empty table. |

## Each change by itself

`large.toml`, replicated, delayed replies, 20,000 channels, 4,000 sessions/s for 8 s, on 32 threads without IFMA. One build had a switch for each change. Times are in ms, and CPU is per session.
A cell has one value per round. In the first round, steal time was up to 8%, so it is shown only where it was at most 2%.
The p99 of such short runs was 97 to 182 without a pattern, since their first second derives most keys.

| Variant | p50 | CPU | Frames/s from the first group replicas; from the standbys |
|---|---|---|---|
| Ordinary sessions | 19.5 | 3.54 | 12,376; 219 |
| `f8b864fd`, on another machine of that kind, where no load was divided | 56, 49 | 5.51, 5.45 | 15,870, 15,967; 3,574, 3,628 |
| **All changes, and deferred nonces** | **47** | **5.11** | 11,574; 769 |
| Linearizable first reads | 52, 58 | 5.14, 5.28 | 11,982, 11,567; 965, 958 |
| Both later reads | 56, 54 | 5.13, 5.22 | 11,392, 11,709; 974, 973 |
| Cancellations every 10 ms | 58, 51 | 5.37, 5.32 | 12,602, 12,923; 3,644, 3,675 |
| Reservations and cancellations do not join the batch | 48 | 5.43 | 14,104; 931 |
| Without deferred nonces, as built | 50 | 5.14 | 12,074; 978 |

The tables had no switch. In profiles, their searches fell from about 0.15 to 0.09 ms at the signers, on different machines.

| Tried and removed | Result |
|---|---|
| A reserved nonce waits up to 10 ms for the signatures of its batch | 4% fewer frames, and no clear change in CPU or latency. |
| One insertion in flight per coordinator | 580 Raft entries/s instead of 732, but a CPU time of 5.20 and a p50 of 50. The guess was that the coordinators' cost follows the entries. It follows the records. |
| Batches every 6 ms, as for ordinary sessions. An update's four calls make it 12. | p50 37 and 42 against 41 to 43, and CPU 5.59 and 5.69 against 5.06 to 5.20. Both runs also had deferred nonces. |
| A horizon of 40 ms for reservations | Beside 120,000 reservations, the sessions' p99 was 100 instead of 156, and the reservations took 21 s instead of 12. One pair, with steal time. An update's reservation takes longer than that horizon. |

A first series was useless: in 16 of 24 runs a parent [divided its load](replica-choice.md), which cost 0.7 ms and hid every other effect.

`577afc1a` also ran alternately with `b17ad468`, three times, on 12 cores with IFMA while the machine's other cores were overloaded. The second commit has other changes too.

| Load | Figure | `577afc1a` | `b17ad468` |
|---|---|---|---|
| `large.toml`, replicated, 1,500/s for 10 s | p50 | 63, 53, 53 | 46, 37, 38 |
| | p99 of the slowest kind of call | 108, 89, 84 | 86, 65, 67 |
| | CPU | 5.91, 6.47, 6.45 | 6.06, 5.93, 5.98 |
| | p50 of a whole update | 127, 107, 107 | 94, 75, 78 |
| The same with `--sequential-calls` | p99 of the slowest kind of call | | 70, 69, 81 |
| | p50 of a whole update | | 151, 145, 150 |
| `custody.toml`, PostgreSQL, 2,000/s for 8 s | p50 | 38, 44, 43 | 32, 35, 34 |
| | p99 of the slowest kind of call | 105, 86, 108 | 68, 102, 104 |
| | The server's CPU in s, with 7 s of ordinary sessions | 11.5, 12.2, 11.8 | 11.1, 11.7, 11.6 |
| | p50 of those ordinary sessions | 17, 16, 16 | 16, 17, 16 |

## Where the remaining latency is

`38f504b0` with a switch for each variant: `large.toml`, replicated, delayed replies, 4,000 sessions/s, 20,000 channels, 4 to 10 s, on 32 threads without IFMA and without steal time. Times are in ms.
The phases are the coordinators' means for the middle half of the sessions with pooled nonces. *Steady p99* is the median of the sessions' p99 in each second, which leaves out the first second.

| Load | Batch | Lookup | Preparation | Tree | Verification | Recording | Median reply to `east-a`, `east`, `regions` | Steady p99 | CPU |
|---|---|---|---|---|---|---|---|---|---|
| Ordinary sessions | 3 | 0 | 1 | 10 | 1 | 5 | 2, 5, 7 | 31 | 3.98 |
| The same with batches every 12 ms, as updates have them | 6 | 1 | 2 | 13 | 1 | 5 | 3, 6, 9 | 39 | 3.07 |
| Updates | 7 | 1 | 3 | 21 | 1 | 6 | 5, 9, 14 | 63 | 4.98 to 5.82 |

So of the 19 ms by which signing theirs exceeds an ordinary session, 7 follow from the longer interval, and 12 from the batch's work at every level. Completing ours adds one commit, 7 ms.
At equal intervals an update's session costs about 2.2 ms more than an ordinary one. The longer interval hides a third of that.

| Attempt | Steady p99 | CPU | Verdict |
|---|---|---|---|
| None, in three runs | 63, 67, 86 | 4.98, 5.48, 5.82 | Runs differ by more than most variants do. |
| Batches every 6 ms | 82 | 5.87 | The shorter wait returns as queuing in the tree, 27 ms. |
| Batches every 24 ms | 93 | 5.00 | The CPU's ratio nears 1.3, and the p99's exceeds 3. |
| Nodes gather no batches | 62 | 5.47 | No clear gain, and 15% more frames |
| They wait 4 ms for other parents, instead of 2 | 74 | 5.19 | No gain |
| Groups verify late sums at once | 66 | 5.27 | No gain |
| Raft's batcher does not pause | 68 | 5.25 | No gain. The commit takes 6 ms either way. |
| Reserved nonces are generated and aggregated at idle priority | 67 | 5.18 | The sessions gain nothing, and a reservation's median rises from 38 to 55. |
| No cancellations at all, which leaks quota | 60 | 5.07 | This bounds what any cheaper cancellation could gain: about 4%. |
| No delayed replies | 78 | 5.37 | The slow leaves are not the cause. |

**The first second decides a run's p99,** since it is 1.7% of a minute. Its own p99 is 150 to 230 ms. Most channels are then new, the pools are empty, and the estimate of the rate needs 0.6 s to reach the interval of 12 ms.
With that interval from the start, the first second had 105. Three estimates that rise faster were built, and none was kept:

| Estimate | First second's p99, without and with it | Why not |
|---|---|---|
| The greater of two estimates, with time constants of 250 and 50 ms | 169, 106 | Peers also derive their stripes from that rate, which would become noisy. |
| The same, used only for the interval | Not measured | A backlog after a pause looks like a rise. Two simulator tests of pauses failed with 7 of 22 seeds, against 1 of 22. |
| The same, counting at most 48 calls per batch, and only from 3,000/s | 218, 120; 154, 127; 226, 453. At 5,000/s: 223, 497 | It passes those tests, but shows no consistent gain. The second and third pair had steal time. With 120,000 channels it still had 233. |

## Targets

These figures are from `cb01160c` or a parent of it, with the switches of the previous section: `large.toml` with delayed replies on 32 threads without IFMA, in single runs. Times are in ms.
[Performance](../docs/performance.md) and [final-speed](final-speed.md) have the full-length runs of later code, and the next section has other trees.

| Target | Verdict | Figure |
|---|---|---|
| p99 at 4,000/s at most 2 times that of ordinary sessions | **Missed** | Replicated, 120,000 channels, 30 s: 152 against 28.5, or 5.3, because of the first two seconds. Its steady p99 is 74, or 2.6. Embedded, 4 s: 93 against 27, or 3.5. |
| CPU at most 1.25 times | **Missed** | 5.29 against 3.78, or 1.40. Embedded: 4.38 against 3.43, or 1.28 in 4 s and 1.38 in the next section's 30 s. |
| Held rate at least 50% | **Missed** | 5,000/s has a p99 of 252 over 6 s, so the next section's 38% stands. |
| 80% of the capacity at three times that, and the rest `overloaded` | **Met on 32 threads,** in the next section | On 4 cores, `custody.toml` signed 4,410 of 15,000/s against 5,000, or 88%, but a quarter of the errors were `outcome_unknown`. With the client on those cores too, it signed 1,291 of 12,000 against 3,788. `afb7d961` signed 3,845 of 15,000 against 4,604, or 84%, and a third of its errors were `outcome_unknown`. |
| No session takes 2 s while a coordinator is killed or paused, and no nonce is lost | **Met** | The slowest took 364 at 4,000/s. |
| 120,000 reservations or releases take seconds, and disturb no session | **Missed** | [Pacing](bulk-pacing.md) lowers the sessions' p99 from about 150 to 50, against 28. At its rates they take 30 and 15 s. |
| PostgreSQL is no slower than at `21bc6881` | **Met,** but its server uses a quarter more CPU | Below |

The first row's run also had the third, rejected estimate of the rate. The previous section has the attempts at the three ratios, and the [roofline](#roofline) their floors.

| Slowest session, with the fault lasting 3 s | Follower killed | Follower paused | Leader killed | Leader paused |
|---|---|---|---|---|
| `large.toml`, 4,000/s | 85 | 352 | 144 | 364 |
| `afb7d961`, `custody.toml`, 800/s on 4 cores | 184 | 253 | 222 | 389 |

Every session was signed, no reservation was lost, and no signer held one after the run.

| PostgreSQL on the same machine, 4,000/s, 10,000 channels, two alternating runs | `21bc6881` | Now |
|---|---|---|
| Ordinary sessions for 6 s: p50; p99 | 17, 19; 26, 27 | 18, 19; 26, 26 |
| Their CPU | 2.84, 3.14 | 2.94, 3.11 |
| Updates for 7 s: p99 of the slowest kind of call | 123, 114 | 90, 120 |
| p50 of a whole update | 183, 190 | 87, 97 |
| Their CPU | 4.05, 4.04 | 4.05, 4.06 |
| The server's CPU in s, over both loads | 8.5, 9.2 | 10.8, 11.5 |

[Write intents](store-write-intents.md#cost) and encryption cost that server about as much.

**Updates leave little slack.** With 34 to 39% steal time, all ordinary sessions at 4,000/s were signed, and 57% of the updates' sessions. Parents then moved 30% of the load to standbys, which raised the CPU to 7.06.
Of that run's 48,857 errors, 5,506 were `outcome_unknown` and 281 `failed`. Their reasons were not recorded.

## Results before pacing

`b599022e` with delayed replies, on 32 threads without IFMA and with at most 1% steal time. These are single runs, and most are too short to show that a rate is sustained.
Updates used 120,000 channels in the first two rows, and 40,000 otherwise. Their p99 is that of the slowest kind of call.

| 4,000 sessions/s | Seconds of ordinary sessions; of updates | p99 | **Ratio, target 2** | CPU | **Ratio, target 1.25** |
|---|---|---|---|---|---|
| `large.toml`, replicated | 15; 60 | 38; 99 | **2.6** | 3.69; 5.39 | **1.46** |
| `large.toml`, embedded | 10; 30 | 22; 71 | **3.2** | 2.90; 3.99 | **1.38** |
| `wide.toml`, replicated | 8; 15 | 24; 55 | **2.3** | 2.59; 4.09 | **1.58** |
| 30 signers at depth 4 below 14 groups, replicated | 8; 15 | 26; 92 | **3.5** | 3.69; 5.41 | **1.47** |

Every session was signed in time. In the first row, one second of ordinary sessions had a p99 of 72 and the others 26 to 29, against which the ratio is 3.5. Standbys signed 3% of its updates.

| `large.toml`, 8 to 15 s per rate | Replicated | Embedded |
|---|---|---|
| Ordinary sessions | p99 83 at 10,500/s, and 598 at 13,000 | |
| Updates | p99 99 at 4,000/s, and 260 at 5,000 | 71 at 4,000, and 174 at 6,500 |
| **Held rate's ratio, target 50%** | **About 38%** | Not measured |
| Most sessions signed in time per second | 6,411 of 7,000 | All of 10,000 |
| Signed in time under overload | 5,993 of 25,000 | 9,129 of 28,000 |
| **Its ratio, target 80%** | **93%** | **92%** |

Every other call under overload got `overloaded`. On 12 cores of a busy machine, 4,446 of 14,000 were signed against 4,950 of 5,500, and 2% of the errors were `outcome_unknown`.

| `bulk-reservations`: 120,000 calls, 2,000 at a time | Duration, s | p99 of 4,000 sessions/s, otherwise 28 |
|---|---|---|
| Reserve | 11.8 | 133 to 184 in each second |
| Query | 17.2 | 35 to 39 |
| Release | 4.4 | 83 to 164 |

No session was missed, but reservations and releases delayed sessions by about the time of the calls in flight. The former saturated the shared cores, and the latter one coordinator's store.
The query is probably limited by its client, whose batches each wait for a delayed reply.

## Roofline

The extra CPU per session, in ms, from `perf record` in the first 5 s of runs at 4,000/s. The key cache is then cold.

| Work | Signers | Groups | Coordinators | Avoidable? |
|---|---|---|---|---|
| Curve arithmetic | 0.34 | 0.12 | 0.11 | No. By [`role_costs`](arithmetic-per-session.md#result), the counterparty's level costs the tree 0.20. A new channel costs it 1.4, which is 0.17 per session over 60 s. |
| SHA-256 | 0.04 | 0.01 | | Mostly the binding's digest |
| Tables of reserved nonces, labels and joined requests | 0.09 | 0.03 | | The ordered index of labels, about a third, could be built on demand. |
| RocksDB | | | 0.09 | An update writes six records where two sessions write two. |
| The rest: allocation, copies, twice the calls, three times the Raft entries | 0.01 | 0.08 | 0.17 | No symbol exceeds 0.02. |

That explains 1.1 of the 1.6 ms that the same load showed in the processes' counters. The store's witnesses add 0.1, and the coordinators' counters show 0.25 more than their profile, which had steal time.
The unavoidable rows come to about 0.6 ms, a ratio of 1.16, so the target is not beyond the floor. No single step that we found closes the gap.

An update needs three trips through the tree and six records. Two of the trips and three commits are sequential: theirs, the claim, and ours.
Completing our commitment takes one commit more than an ordinary session, about 9 ms, so the floor of the p99's ratio is about 1.3. The rest is in the tree: signing theirs now has the steps
of an ordinary session, and still takes 45 ms against 20. Its batches wait twice as long, hold 1.7 times the sessions and the reservations too, and pass each level serially, while 22 of the 32 threads are busy.

Not built:

- **A conditional insertion,** so that the claim and the outcome share a commit. It changes three stores and the Raft log, for about 8 ms of one call.
- **An outcome that requires its claim's links,** in place of the claim's wait for the witnesses. It saves one round trip to them.
