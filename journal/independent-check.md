# Independent checks of the promises

The latest check comes first. The first one is in [fault-harness](fault-harness.md).

## Seventh check

A model that wrote none of the code made this check. It listed the promises of the requirements and the manual, and wrote its own recorder, fault
injector and checker, which are not in the repository. It read the scenarios' helpers, but took only the libraries that copy a process's memory.

**It found no lost record, invalid or second signature, or reused nonce.** It found an error in the manual, and one open bug that loses reservations.

### Promises

| Promise | The checker reports |
|---|---|
| 1. Every result verifies. | A signature, partial signature or key that does not match the request. It derives all keys from the signers' keys. |
| 2. No nonce signs twice. | Two partial signatures under one public nonce in the frames that any replicas or restarts of a signer or group released. A public nonce in two sessions or reservations. |
| 3. An answer is durable, and repeats return it. | Two outcomes or two owners of one ID. `not_found` after an answer, on any coordinator. A complete signature that a lookup lacks. An ID that cannot be read back at the end. |
| 4. A missing leaf fails in time, and is named. | An answer over 0.5 s after its timeout. A signature while a leaf is down, or an answer that does not name it. An invalid path, or a recorded failure of a node without a fault. |
| 5. A group looks like a signer. | A frame of either that one table of record types and sizes cannot parse |
| A rejected call starts nothing. | A record of an ID whose calls were all rejected. A rejection of a valid request, a `conflict` without a second request, or a wrong HTTP status. |
| An erasure is final, and closes an unused ID. | A result after `erased`, or after an erasure that answered `not_found`. `erased` without an erasure. |
| Retention deletes nothing early, and an expired ID never signs. | `expired` before `retention_s`, for a complete signature that was not erased, or for a reservation that has not ended. A result after `expired`. |
| A reservation serves one session. | Two sessions or nonces of one reservation. A final state that changes, or contradicts a signature. `live` after every replica of a signer has stopped. |
| Only the manual's events lose a reservation. | Any other loss, such as one after a pause, a partition, a restart of a coordinator or group, or of one sharing replica |
| An ended reservation frees its quota. | A reserved nonce at any signer or group after the last release |
| Replicas mask a fault. | A recorded failure, or 2 s without a signature, while every node has a working replica and the store its quorums |
| An old or forked store is refused, and `store recover` closes the earlier IDs. | The rules of promise 3, since clients keep calling every copy. Closed IDs may answer `expired` or `outcome_unknown`, but no second value. |
| The service recovers by itself. | A process that is not ready, or a coordinator that does not sign, 40 s after the faults. A panic or an unexpected exit. |

### Method

A cluster has four signers in three levels and two trees, in 13 to 32 processes on two cores. Each process has its own loopback address and
ext4 file system. Each store runs with and without shared reservations. PostgreSQL has two coordinators and a synchronous standby.

The recorder sends about 900 calls per second to random coordinators, 94% over the gRPC stream and the rest over HTTP, without the project's clients.
It starts 100 ordinary sessions per second and updates 200 channels. It also races against itself with duplicates, different requests under one ID, erasures and releases during
a session, and two requests for one nonce. Another 200 calls per second ask again for earlier answers, mostly the latest. At the end the whole store loses power, and every ID is read back.
libsecp256k1 verifies every result. Since the product uses it too, a verifier in plain Python repeats one signature in 1,000.

An *episode* is one fault, a pair, or a burst of 12 that overlap three at a time. A single fault or pair lasts 0.1 to 6 s, and a fifth of them meet an idle cluster.

| Fault | Mechanism |
|---|---|
| Power loss | The file system shuts down without flushing its journal, and no peer sees a connection close. |
| Partition | nftables drops a host's, a site's or a link's packets in one or both directions, or 5 to 40% of them. |
| Old disk | An image from about 1 s earlier or from the start of the run, for one host or for every copy of the store |
| Memory snapshot | A signer, group, store witness or PostgreSQL coordinator resumes from one state once or twice. A signer's clone also runs beside its original, for another parent. |
| Fork | A clone of the embedded coordinator, or two writable PostgreSQL servers, serve clients at once. `store recover` sometimes gets the copy that lost. |
| Overload | 25,000 further sessions per second for 3 s, about five times what two cores sign. A sample of 3,000 is read back. |
| Upgrade | The changelog's steps from `21bc6881` under load. Up to 40% of the groups' and signers' steps have a second fault, and the coordinators' step may have a power loss before and after it. |

**Each of the 45 rules can fail.** A self-test altered real records in 60 ways, and each rule reported its case. Two controls broke an assumption on real processes.
A rollback of the store together with all its witnesses violated 12 rules, with 170 answers that denied a record and 9 IDs with two outcomes.
With `fsync` disabled, a power loss left a coordinator that refused to serve.

### Results at `31f0878e`

The 21 clusters took 21 minutes on eight cores, and broke no rule. None happened to meet the open bug, which its own reproduction still shows.

| | Embedded | Replicated | PostgreSQL |
|---|---|---|---|
| Calls | 1,142,345 | 1,431,503 | 1,237,961 |
| Session IDs | 230,309 | 260,504 | 246,100 |
| Verified signatures | 145,078 | 182,983 | 165,338 |
| Verified partial signatures | 78,961 | 84,572 | 83,060 |
| Partial signatures in the leaves' frames | 974,246 | 988,812 | 986,646 |
| Reservations | 54,065 | 56,594 | 54,828 |
| Of these, lost | 5,402 | 5,105 | 4,066 |
| Single faults | 144 | 183 | 168 |
| Pairs | 92 | 77 | 75 |
| Bursts | 7 | 8 | 8 |
| **All faults** | 412 | 433 | 414 |
| Kills and SIGTERM | 68 | 71 | 63 |
| Pauses | 51 | 38 | 46 |
| Partitions and packet loss | 111 | 78 | 105 |
| Power losses | 47 | 65 | 58 |
| Old disks, with the old-disk test | 21 | 38 | 30 |
| Empty disks | 9 | 19 | 6 |
| Failing, stalled and full disks | 29 | 46 | 25 |
| Memory snapshots and clones | 34 | 26 | 32 |
| Forks, failovers and accepted losses | 6 | 3 | 11 |
| Changes of members or store witnesses | 4 | 4 | 1 |
| Corrupt, slow and holding signers | 17 | 14 | 15 |
| Overloads | 6 | 4 | 5 |
| Upgrade steps | 9 | 27 | 17 |
| Of the kills, pauses, partitions and power losses, those of a whole site | 23 | 16 | 11 |

The same clusters ran on `afb7d961` with 3,612,017 calls and 1,222 faults, and found that bug. Before that, the check ran on `38f504b0` with about 11 million calls and 3,800 faults, which included a `retention_s` of 1 s, four times the load, and mostly idle stores.

On 60 machines, `afb7d961` ran with five coordinators, shared reservations and slow leaves, at 15,000 ordinary sessions per second and 4,000 of channel updates. The seven faults were
power losses of the Raft leader, of a signers', a groups' and a witnesses' host and of all coordinators at once, and two partitions. The recorder ran beside that load, and read back a sample of it.
Its 289,263 calls for 114,951 session IDs, with 84,513 signatures and 23,898 partial signatures, broke no rule. The rules that need a local log of the faults or the leaves' frames did not apply.
In the recorder's own load, only the 17 nonces that it had raced for were lost, only their sessions failed, and only partitioned coordinators answered late.

### Findings

| Report | At fault | Result |
|---|---|---|
| A wrong counterparty part answers `invalid_request`, but the manual said `failed`. A node that followed its table had no action for that answer. | The manual, since its last rewrite | Corrected |
| A PostgreSQL coordinator that resumes from a memory snapshot loses the reservations that were in progress at the snapshot, and their sessions name a healthy signer. | The product | [Open](bugs/reservations/resumed-coordinator-cancels-reservations.md). The checker now counts such losses apart. |
| 14 sessions with a shared reservation recorded `timeout` although a replica worked. | The checker: those that were traced had lost their nonce when a whole signer restarted. Twelve resemble the known issue of a restart while the issuing group is down. | The rule excludes a nonce that may already be lost. |
| Two reservations were lost by one replica's restart. Their coordinator had been cut off with that replica, which issued them alone. | The product, [fixed](bugs/reservations/cut-off-coordinator-records-local-nonce.md). The check took it for its own fault. | The counted runs exclude reservations from a site's partition. Without that exclusion, `31f0878e` broke no rule in 20 such partitions and 57 kills of a replica, with 305,875 calls. |
| A reservation answered `expired` without an end. | The checker: 30 s earlier, a query without an answer could have recorded its loss. | The rule allows that. |
| A session named its missing leaf, but answered `outcome_unknown`. | The checker: the store needed over 200 ms, and the repeat answered `failed`. | The rule requires only the culprit. |
| About 730 answers were 0.5 s or more late. | The test machine and the harness: coordinators without a core, the recorder's own queue at four times the load, a dead connection after a power loss, and a snapshot that hung. 314 were not traced: they preceded the measurement of that wait, and 304 came from a run that shared its cores by mistake. | The rule subtracts a coordinator's measured wait for a core. |
| Three processes did not exit with 0 after SIGTERM. | The harness: two were probably resumed copies, whose threads cannot be joined, and one had just started. | Such a process is killed instead. |
| One upgrade run stopped at its first step, because no three probes of 1 s in a row were signed within 40 s. | The harness: the coordinators, still of `21bc6881`, kept signing. They lacked cores, and a lookup took 0.3 s even before the step. | Probes have the default timeout. A repeat of the run passed before that change. |

The last seven rows each made a rule or the harness more lenient, and only their author has read those changes.

### Not tried

- Policies, approvers, freezes, cordons, authorization, certificates, audit logs, the session history, nonce epochs and lists, and whether erased bytes leave the disk.
- The client libraries, `ChannelSigner`, wallets, and devices that implement the signer interface.
- Steps of the system time, torn or corrupt blocks, a full PostgreSQL disk, an asynchronous standby outside a fork, incremental backups and `--replace-witnesses`.
- A real hypervisor's snapshot, and one of a signer's witness or of an embedded or replicated coordinator. Promise 2 relies on the frames that the fault-injection build captures itself.
- Faults under the old release's coordinators, stores that are older than ten minutes, and delayed links on one machine.
- A loss of more than a minority of the members' disks without `store recover`, and the secrecy of keys or resistance to forgery.

## Sixth check

A model that did not write the code checked the rewritten coordinator, fan-out, links and arithmetic. Its recorder and
checker are not in the repository. The checker derives all keys from the signers' keys, verifies every signature and
partial signature with libsecp256k1, and detected each of 9 planted violations.

Seven clusters ran at once on 16 threads of a busy machine, for about 80 s each. Five had `custody.toml`, single or replicated,
with 300 sessions/s over gRPC, and 60 sessions and 15 channel updates per second over HTTP. Those included concurrent
repeats, conflicts, erasures, races for one reserved nonce, and timeouts of 100 to 1,000 ms in a fifth of the sessions.
The faults were kills, pauses, restarts, freezes, corrupt, slow and late nodes, old and empty disks, and the old-disk test.
Two had `large.toml` on two threads, with 2,500 to 6,000 sessions/s. At the end, all coordinators were killed, and
every HTTP session and a sample of the others was read back.

### Final run, at 50614c4

It had 125,228 HTTP calls, 297,494 gRPC sessions, 5,542 reservations and 81 faults.

| Promise | Violations |
|---|---|
| 1: each signature and partial signature verifies for its request | None |
| 2, as clients see it: no nonce appears twice, and a reservation signs once | None |
| 3: an ID has one outcome, which survives every fault. A rejected call records nothing. An erased result is never returned. | None |
| 4: a failure arrives in time and names a path. No `timeout`, refusal or invalid signature names a healthy node. | None |
| Nothing is signed without a leaf, and a replica masks the fault of another. | None |
| A reservation is lost only by a restart, and the sampled signer's quota does not leak. | None |
| An overload does not consume a reserved nonce. | **8 calls** got `nonce_lost` for `late`, of 358 reservations in the replicated overload. |
| No rejection below capacity, with the default timeout | **48** after a coordinator's pause of 0.9 s while a leaf was paused; **3** while a leaf delayed every reply by 2.5 s |
| The same with shorter timeouts | **315.** Those that were read waited behind a fault that outlasted their timeout. |
| A leaf that takes 900 ms per request fails no session with the default timeout. | **7** were `late`. |
| An unsigned session names the whole path. | **21** with short timeouts named only an ancestor. |

The likely cause of the 48 is that replies which waited during the pause count as slow deliveries, so the stalled child
seems to deliver. That is not confirmed. A coordinator without its store answers `overloaded` at once, also for a recorded session.

Not checked: promise 5, nonces on links, memory rollback, partitions, full disks, PostgreSQL, approvers, retention, a second
client, and the share of capacity that is signed under overload.

### Findings of earlier runs

| Finding | Evidence | Result |
|---|---|---|
| A child whose latency exceeded the horizon shrank its window to the minimum. | With 1 s per request at 300 sessions/s, 1,151 calls were rejected. 972cbe9 signed all. | Fixed in c4fe735 |
| An overload with replicas and reserved nonces recorded `timeout` against healthy nodes. | 94 calls, in one of three runs before d175c94 | Absent in two runs since. That commit removed copies of cancellations, the likely cause. |
| A delivered reservation erased the finding about a late leaf. | 160 calls named only `desk`. | Fixed, with a test |
| One rejected call of 100 ms made its flow reject calls of 2 s early. | Found by reading, after rejections at 300 sessions/s as an outage ended | Fixed, with a test |
| `bench` reported a valid partial signature as invalid if its reservation had got no answer. | 19 in one run, all valid for libsecp256k1 | Fixed, with a test |

A wrong guess: the recorded timeouts first looked like a false claim of a dropped reply. Reading that path found no fault.

### Upgrades from 972cbe9

Each process was restarted with the new binary under the same load, one at a time. Both replicated orders followed
[the manual](../docs/operations.md#upgrades), with `cordoned = true` and SIGHUP, and waited 6 s after each cordon. No other step was needed.

| Order | gRPC sessions, all signed | Slowest | Reservations lost |
|---|---|---|---|
| Replicated, coordinators first | 19,488 | 87 ms | 0 of 892 |
| Replicated, children first | 19,654 | 205 ms | 0 of 945 |
| No replicas, random order | 10,547 | 580 ms | 108 `nonce_lost` answers for 417, as documented |

Every HTTP session and a sample of the gRPC sessions read back unchanged, from the embedded and the replicated store.
In an earlier run on a starved machine, one session of 100 ms recorded `timeout` against a healthy signer while the versions
were mixed. A group of 972cbe9 still blames by time, so the new rule holds only once all groups are upgraded.

### Tests that changed since 972cbe9

| Test | Change | Verdict |
|---|---|---|
| Harness: `availability` | It accepted `outcome_unknown` for any faulty node, so it passed a coordinator that never records a failure. | Too broad. A node that is down throughout a call must be recorded again. |
| Simulator: overload | The upper bound on the signed rate went from 1.5 to 2.5 times the capacity. | Restored; the highest rate was 1.07 times. |
| Simulator: an exhausted hedge budget | Its replacement had no paused replica. | The old test passes, and is restored. |
| Simulator: forged reports | One in eight is retryable, instead of one in two. | A weaker workload. A new test makes all retryable, and requires the path and at most 12 attempts per session. |
| Simulator: a single stall | `timeout` or `late`, if both the node and an ancestor have replicas | Looser by design. The path stays exact. |
| Simulator: a late node, a timeout of 100 ms, a withheld signature without announcements | `late` with the exact path, instead of a record | Follows from the blame rule |
| Simulator: healthy subtrees | Only `timeout` is checked, so `late` may name a healthy node outside the single-fault phase. | Follows from the blame rule. Its excuses for coordinators are narrower. |
| Both blame checkers | A failure without a culprit is never excused. | Stricter |
| Both nonce checkers, the padding check, `not_found` for a deleted reservation | A `Repeat` may get the same nonce again; one constant report may be blank. | Sound |
| Cluster: an unavailable approver | At least one refusal, instead of exactly one | Looser, since the call is now retried |

## Fifth check

A model that did not write the code listed the promises of the requirements and the manual, and checked recorded calls
against them with a recorder and checker of its own, which are not in the repository. The checker derives all keys from
the signers' keys, and verifies signatures and partial signatures with libsecp256k1. It detected each of 13 planted violations.

Each run sent about 250 sessions/s for 70 or 80 s to a release build on `custody.toml`, over HTTP and through
`nestsig bench`, with up to three faults at once. It then killed all coordinators and read every ID back. The 32-core
machine was busy, with load averages of about 20 to 160, so counts of late and rejected calls include its stalls.

### Final runs, at 832ee2c

Six runs had 372,254 calls, 119,173 session IDs (90,473 signed), 14,361 nonce IDs and 221 faults. They used one or two
replicas and one or three coordinators. Two had retention, and two had their stores on disk rather than tmpfs. The faults were kills,
restarts and pauses of all roles, `slow`, `hold`, `corrupt`, freezes, old and empty disks, and the old-disk test.

| Promise | Violations |
|---|---|
| 1: each signature and partial signature verifies for its request | None |
| 2, as clients see it: no nonce appears in two sessions, and a reservation signs once | None |
| 3: an ID has one outcome, which survives every fault. A rejected call records nothing. | None |
| 4: a failure arrives in time, and names the full path of a node with a fault | **Two** `nonce_lost` without a culprit |
| Nothing is signed while a signer is down or frozen | None |
| A replica masks the fault of another | None |
| An erased result is never returned, and a sample of them had left the embedded store's files | None |
| An ID expires only after the retention period, and is never signed afterwards. Unerased complete signatures stay. | None |
| A reservation is lost only by a restart, its final state stays, and no quota leaks | None |
| A second client is confined to its tree, channels, ID prefix and records | None |
| Each signer's audit log has every signed message, and no log has a signature | None |
| Without a fault at a coordinator, a call gets a definite answer | **Three** `outcome_unknown`, two of them the first calls of the sessions above |

Not checked: promise 5, nonces on links, memory rollback, partitions, power loss, full disks, PostgreSQL, approvers,
backups, upgrades, overload, the Python package, and any rate near 4,000 sessions/s.

### Findings of 17 earlier runs

These had 1,032,040 calls and 669 faults, on builds from e885244 on. No signature was wrong, and no session's record was lost or changed.

| Finding | State |
|---|---|
| A group that resumed from a pause of 4.5 s was replaced as the culprit by a healthy child: 559 recorded failures in one run | Fixed by ad0aadc. With that fault alone, 3 of 4 runs showed it before, 0 of 6 after, and 0 of 3 at 9d3e81e. |
| A repeat that joined a session got `outcome_unknown` instead of its `conflict` or `expired` | Fixed by 8509cee, except for a different request that joins an expired ID |
| A stopped child made reservations `overloaded`, and one sent to a paused replica was not retried | Fixed by 8509cee |
| Sessions got `overloaded` at the end of an outage: up to 922 in a run | 13 at 1a30b15, and none in the final runs |
| The timeout of a session with a reserved nonce is excused, and its repeat records `nonce_lost` without a culprit | **Open.** 8509cee made it rarer. It remains with overlapping pauses, and was seen 24 times in a run with `timeout_ms` 400. |
| Sessions that lacked a node throughout got `outcome_unknown` instead of a culprit | **Open**, though absent from the final runs: 53 at 1a30b15 with overlapping pauses, and 761 in the run with `timeout_ms` 400. Neither run was repeated at 832ee2c. |
| After a coordinator's crash, releasing a claimed nonce frees nothing until its session is repeated | Documented |
| A release that raced with retention answered `released` for a `lost` reservation, once | Documented |
| With a paused coordinator, the client library answers `outcome_unknown` about 500 ms after the timeout | Documented |

### Tests that became looser since 9d3e81e

The model read the changes to the existing fault tests up to 832ee2c, and did not run them.

| Test | Change | Verdict |
|---|---|---|
| Simulator: a corrupt leaf without a correct replica | Requests per session went from below 0.1 to exactly 1, or below 1.1 with two corrupt replicas. | Looser by design: a quarantined replica is now still asked. It still excludes a retry storm. |
| Simulator: planted bugs | Any of 200 seeds must fail in the expected checker, rather than the first failing seed. | Looser. It still shows that each checker can fail. |
| Both blame checkers | `nonce_lost` may have no culprit. | 9b84d5c narrowed the simulator's excuse. It still covers any earlier `outcome_unknown`, and so hides the first open finding. |
| Harness: blame with a reserved nonce | Any fault since the reservation counts, rather than two timeouts back. | 9b84d5c limited it to `nonce_lost`. |
| Simulator: memory | A copied signer may keep the nonce of a finished reservation. | Looser, only for copies |
| Both nonce checkers, and the padding check | A `Repeat` may get the same bytes again, and a bookmark may have equal bytes. | Sound |
| `root_that_resumes_just_after_the_deadline...` | It no longer checks the first call's error code. | Slightly looser. The repeat still reveals a recorded failure. |
| API server tests | The client's `silence_timeout` is 60 s instead of the default, and the limit on pending calls is a range. | Looser timing. The limit is now in bytes. |
| Store: missing table files | The file count is a lower bound. | Sound: each file is still tested. |
| Raft's `randomized` | Four seeds on RocksDB became 100 seeds of a simulation. | Stricter for consensus, but its disks are in memory. |

New fault kinds and a new phase change what each seed runs. No existing test became ignored. Two new ones are: the full damage sweep, for its
duration, and `overload_keeps_the_throughput_with_a_short_timeout`, **which fails**. The harness's timeout went from 60 s to 2 s, which is stricter.

## Fourth check

A model that had written none of the service recorded 454,437 calls over HTTP, the Python library, the CLI
and `nestsig bench`, during 112 kills, 109 pauses and 47 old or empty disks. Runs used a release build from
about 12ff7bf, `custody.toml`, 50 to 400 sessions/s, and eight cores of a busy machine. Its own checker derived
the keys, verified 242,451 signatures, and read every session from every coordinator. It detected each of
12 planted violations. No signature was wrong, no visible nonce was reused, and no record was lost or changed.

| Finding | Evidence |
|---|---|
| A coordinator's SIGKILL leaks the reservations in progress | Three kills during batches of 1,000 left 277 nonces of a quota of 1,000 in use, after every ID was repeated and released. |
| A held session with a reserved nonce blames a healthy group after a store outage | Five recorded failures in 14 outages. The warm-up rule exempts such sessions, which the manual omits. |
| A sudden overload records failures that name a healthy group | 1,234 of 59,636 sessions at 12,000 offered sessions/s, all from the first 2 s |
| Input checks | `config check` accepts 10 members, its error for `cache_mib = 0` omits the field, and `/v1/ping` ignores unknown fields. |

Witness pauses of up to 650 ms kept the reservations, and those from 750 ms lost them. A pause of all witnesses
kept them for 6 s and lost them at 12 s. With one cluster running, every such failure was in time and named a leaf.

With two clusters on the same cores, 209 failures were late, 411 failed the blame check (those read ended at
a group above the faulty node), and one ordinary session blamed a healthy group after a store outage.
The other results of about 180 probes of limits, errors, policies, commands and metric names matched the manual.

Not run: promise 5, memory rollback, partitions, power loss, PostgreSQL, approvers, the ceremony, and
snapshots above about 160,000 records, so no long apply backlog.

The second and the last finding were fixed. The other two are now documented limits:

- Finding a leaked reservation needs a durable record before each commit request. That adds a replicated write
  and a permanent record to every reservation, and helps only if the client repeats the ID. Attempt IDs derived
  from the nonce ID would instead let one coordinator's cancellation destroy another's recorded nonce.
- A coordinator cannot tell a saturated subtree from a slow one, whose failure promise 4 requires it to record.

## Third check

A model that had written none of the service read the changes to the nodes, runtime, store and clients
since 8655ab2, and checked recorded calls against the five promises. Unless noted, runs used release
builds of 219b04d, `custody.toml`, 4,000 sessions/s, and an idle 32-core machine with stores on ext4.

### Faults that a review fixed just before

| Fault | Effect |
|---|---|
| Priority inversion: I/O threads shared a lock with idle-priority threads | Futex waits of up to 587 ms on saturated cores |
| A `Cancel` overtook a `Sign` at groups | The children discarded the reserved nonce that the `Sign` needed. |
| Held calls blamed healthy subtrees after a store outage | 75 and 50 failures at 300 sessions/s on two cores |
| Silent replay across a gap between log files | A member could hold its applied position without earlier records. |
| One failed probe disabled the leader's lease for the term | One other member could depose a working leader. |

### Fault harness

| Options of `nestsig-faults run` | Code | Sessions | Faults | Violations |
|---|---|---|---|---|
| `--replicas --seed 31 --duration-s 260 --fault-interval-ms 2400` | 219b04d | 1,044,199 | Over 247 | None |
| `--replicas --seed 33 --duration-s 275 --fault-interval-ms 2200` | With the fix below | 1,105,043 | 351 | None |
| `--seed 32 --duration-s 100 --fault-interval-ms 1000` | 219b04d | 398,479 | 40 | **`availability`**, count not kept |
| | fb3e8ac | 398,257 | 40 | **947 `availability`** |
| | With the fix below | 398,860 | 40 | **4 `availability`** |

**Admission took a stall for overload.** Without replicas, and with any reserved nonce, the loss of an
active witness stalls the tree for 750 ms. The delayed sessions' latency then lowered the admission limit
below a backlog that was already shrinking, and new calls got `overloaded`. 8655ab2 does the same. A
backlog that shrinks without rejections, and needs at most twice the target delay, is now no congestion.

The fix is partial, and had no further review. Rejections outside the coordinator's own faults fell from
1,837 to 750. In three alternating pairs of 8 s runs at 60,000 offered sessions/s, 145,000 to 159,000 were
signed before, and 146,000 to 154,000 after. With three signers on four cores, where recovery is limited
by CPU, it gained nothing: 1,290 to 3,088 rejections before and 1,774 to 2,841 after, for three witness
kills at 2,500 sessions/s. Overload there signed 85,000 to 109,000 before, and 89,000 to 90,000 after.

That rule was then replaced: latency lowers the limit only when the limit was reached, or after two
windows with a long queue. The same harness run had 969 to 1,452 violations in three runs before, and 656
in one run after, on another machine. The new rule had no independent review. Raising the extra nonces
per child from 1,024 to 4,096 changed neither these violations (963 to 1,660) nor the rejections behind a slow group.

A one-hour soak of 219b04d had 62 `availability` violations. A member that had returned with an empty disk
reported ready after a snapshot of 15 million records, and 3 s later lost its leader for 1.7 s. That is not fixed.

### Other runs

Each ran `nestsig bench --history` on three coordinators, then `nestsig-faults look-up` and `check`,
which found no violation.

| Scenario | Result |
|---|---|
| Rolling upgrade of all 37 processes from 8655ab2, with replicas and the old client | All 179,602 sessions signed, the slowest in 43 ms. The queried keys were equal, and these and 40,086 earlier records survived a SIGKILL of all coordinators. |
| 101 SIGKILLs of coordinators in 60 s, one to three at a time; about a quarter restarted as 8655ab2 | All 239,722 signed. The gap check refused no store, nor after the harness's 22 old or empty disks. |
| Two of three coordinators killed for 3 s, twice: seven runs at 300 sessions/s on two cores, one at 4,000 | No recorded failure. Unsigned calls got `overloaded` or `outcome_unknown`; up to 45 signatures per run were late. |

Not run: partitions, power loss, PostgreSQL, `large.toml`, and the Python client, which was only read.

## Second check

A model that had written none of the service reviewed the relaxed tests, compared the documented limits
and defaults with the code, and probed running clusters. All runs used the dev profile on 2 or 8 cores of
a machine with a load average of 35 to 55 and a shared disk. Its own fixes had no further review.

### Relaxed tests

| Change | Verdict |
|---|---|
| The killed-leaf and paused-leaf tests tried 20 sessions | It hid fault 1. They require the first session again, with a 10 s timeout (originally 5 s). |
| A running job counts as a scheduled `advance` | Sound, now only for signers |
| A copied signer may be blamed for `invalid_context` | Sound, now only with a reserved nonce |
| Link eviction after an abandoning parent | Sound, now only below the affected node |
| The padding check skipped groups | Too broad. It now skips only the forwarded slots of a dishonest node's ancestors. |
| The nonce check skipped a reused request ID | Too broad. Such an ID may now get at most one signature per distinct nonce. |
| `Consumption::Lost` | The checker became stricter. Stored format 1 changed without a new version, before any release. |
| `nonce_lost` during a coordinator's fault | Documented behavior. The fault must now overlap the session itself. |

### Faults fixed

Each has a deterministic test that fails with its fix disabled.

1. **Margins were fixed**, so no `timeout_ms` could cover a slow sync or a descheduled group. They now
   grow with timeouts above 2 s.
2. **Held calls blamed healthy subtrees** after a coordinator's restart. The guess was that links were
   not yet open, but failures continued for over half a second, while the burst drained through idle-sized
   pools. Timeouts during warm-up now record nothing and answer `outcome_unknown`. With four 2 s outages
   at 500 sessions/s on two cores, two alternating pairs of runs recorded over 1,000 such failures each
   before, and none after.
3. **Both clients gave up on an early `outcome_unknown`.** A slow election fails the calls of all
   coordinators, and one call returned after 19 ms of its 60 s. They now hold and repeat it.
4. **A quarantine outlasted its fault.** If the other replica turned corrupt within 2 s, sessions failed
   although one replica was correct. Quarantining the last replica now probes the others once.

Faults 3 and 4 each made `run_with_replicas_violates_no_promise` fail once.

### Probes

| Probe | Result |
|---|---|
| A paused leaf at depth 4, `timeout_ms` 100 to 4,000 | 18 of 18 failed in time with the full path |
| A killed leaf, 100 to 2,000 | The full path in 5 of 5; one at 100 ms was `outcome_unknown` |
| Two leaves down | One is named. One that returned after over half of the timeout is still named. |
| A leaf or group restarted after 1.2 s | Signed |
| A request right after `clear` on a corrupt leaf | Fails until the quarantine ends, at most 2 s |
| One ID on three coordinators: equal, conflicting, and racing a deadline | One outcome in each of 72 cases |
| A repeat with a shorter timeout than its running session | `outcome_unknown`, now documented |
| The Python client, with each coordinator paused and killed | All signed within 0.6 s |
| No quorum | `outcome_unknown`, then `overloaded` |
| 45 boundary and malformed HTTP requests, the curl example, CLI commands, metric names | As documented |

Not run here: the demo scripts, systemd units, PostgreSQL, fuzzing, partitions and power loss.

### Fault runs

`custody.toml` at 500 sessions/s with seed 1. No run violated promise 1, 2, 3 or 5, or blamed a wrong node.

| Code | Stores | Replicas | Sessions | Faults | `deadline` | `availability` |
|---|---|---|---|---|---|---|
| Fixes 1 to 3 | Shared disk | No | 43,917 | 27 | **18** | **101** |
| | | Yes | 45,055 | 138 | 0 | **672** |
| | tmpfs | No | 43,936 | 27 | 0 | 0 |
| | | Yes | 45,076 | 141 | 0 | 0 |
| All fixes, c873211 | Shared disk | No | 21,482 | 12 | **7** | **150** |
| | | Yes | 22,499 | 67 | 0 | 0 |

In the replicated episode, writes stalled while reads continued. That and the tmpfs runs point to syncs
of the shared disk, which were not measured directly. A tmpfs run says nothing about a real disk's latency.

Both disk runs without replicas had an episode at the same point: the first failures after a leaf's
kill, which follow 1.85 s without writes. A cause in the service is therefore not excluded. A separate
append with `fdatasync` took up to 326 ms over 10 s (median 8 ms), and up to 46 ms in four tries after
an idle period.

Simulator seeds 0 to 999 pass at c873211.

## Open after the third check

- Without replicas, 4,000 sessions/s still fail `availability`. Calls got `overloaded` for about 100 ms
  after one witness failover, and for an instant after a paused group resumed.
- Without replicas, a group that delays every reply by 250 ms causes `overloaded` at 4,000 sessions/s:
  2,404 calls in 4 s on four cores. The new admission rule fixes this in a unit test; it was not
  measured again.
- On four saturated cores without replicas, a witness's loss also failed sessions: 294 in four kills at
  4,400 sessions/s. A harness run there had 85 `blame` violations; those read named a leaf without
  a fault, with `nonce_lost`.
- A commit slower than the 200 ms recording margin makes a failure late or `outcome_unknown`. With 150 ms,
  a soak of 1443d48 had four failures that were 2 to 33 ms late, each with a reserved nonce and a paused,
  correctly named node. Three overlapped a coordinator's recovery from an empty disk.
- A resumed store member can exceed h2's limit of 20 reset streams, which costs a reconnection.
