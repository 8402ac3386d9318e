# An hour of faults, 10,000 seeds and fuzzing

A model that wrote none of the product ran these checks, first on `38f504b0` and then on `afb7d961`. The machine was shared, with load averages of 80 to 220.

## The hour

```sh
taskset -c 28-31 nestsig-faults run --binary nestsig --topology topologies/custody.toml --output-dir run \
    --replicas --shared-reservations --channel-updates --rate 80 --duration-s 3600 --fault-interval-ms 8000 --seed SEED \
    --long-lived coordinator.0,witness-1.0,store-witness-1.0,ops.0,desk.0,team-b.0,team-b.1,ops-1.0,ops-1.1,ops-1.2,team-b-1.0,compliance-1.1
```

That is 53 processes on four cores, and 80 updates or 160 sessions per second. At 150 updates/s the cores were 92% busy. A process that restarts every few minutes shows no leak, so the
new option `--long-lived` gives twelve of them only pauses, delays and corruption. The figures per minute now count the sessions of channel updates.

| Code, seed | Sessions | Calls | Faults | Median of the minutes' p50; p99 | Violations | Starved answers |
|---|---|---|---|---|---|---|
| `38f504b0`, 1 | 575,104 | 3,462,070 | 2,143 | 95; 302 ms | **29** of `blame`, in one episode of 2 s | 0 |
| `afb7d961`, 2 | 576,932 | 3,473,036 | 2,145 | 128; 356 ms | **None** | 0 |

That episode was a [bug, now fixed](bugs/reservations/reservations-return-to-slow-replica.md). It left 30 reservations without an answer in time. In the second hour, the first call of every session was signed in time.
Neither run lost a reservation, and both read their IDs back at the end. The harness measured stalls of at least 100 ms for 13 and 21 minutes, so these latencies say little about an idle machine. `31f0878e` has two later fixes, and did not run for an hour.

### Memory

Anonymous resident MiB. Mapped files add about 30, and 42 at a coordinator.

| Long-lived process | Code | Start | 10 min | 20 | 30 | 40 | 50 | End |
|---|---|---|---|---|---|---|---|---|
| Coordinator | `38f504b0` | 84 | 398 | 561 | 626 | 712 | 757 | 765 |
| | `afb7d961` | 83 | 443 | 598 | 671 | 738 | 770 | 804 |
| Active group `ops.0` | `38f504b0` | 13 | 42 | 63 | 64 | 65 | 66 | 67 |
| | `afb7d961` | 13 | 44 | 63 | 64 | 65 | 66 | 66 |
| Active signer `ops-1.0` | `38f504b0` | 15 | 43 | 62 | 64 | 65 | 67 | 67 |
| | `afb7d961` | 17 | 47 | 64 | 65 | 67 | 68 | 68 |
| Standby signer `ops-1.1` | `38f504b0` | 14 | 24 | 30 | 36 | 43 | 49 | 54 |
| | `afb7d961` | 14 | 20 | 26 | 32 | 40 | 45 | 54 |
| Witness; store witness | `38f504b0` | 8; 9 | 9; 11 | 9; 12 | 9; 12 | 9; 12 | 9; 12 | 9; 12 |
| | `afb7d961` | 8; 9 | 9; 11 | 9; 12 | 9; 12 | 10; 12 | 10; 12 | 10; 12 |

**Signers and groups fill the cache of derived keys.** Each session here has a new counterparty key, so 122,880 entries take about a quarter of an hour, and 45 MiB. They then gain 3 to 5 MiB in 40 minutes. A standby
signs less, and fills it more slowly. The first guesses, kept replies and remembered cancellations, have limits of a few MiB.

**A coordinator also fills the store's block cache of 256 MiB, and its memtables.** The growth from 189 to 241 MiB that an earlier run showed in 16 minutes is within those limits. To fill them sooner, a second cluster
of `38f504b0` had `cache_mib = 8`, two signers and no faults, and signed 1,500,788 sessions of channel updates in 25 minutes:

| MiB and threads | 1 min | 5 | 10 | 15 | 20 | 25 |
|---|---|---|---|---|---|---|
| Member 0 | 153, 38 | 251, 45 | 289, 48 | 294, 49 | 307, 49 | 305, 50 |
| Member 1 | 170, 40 | 315, 56 | 379, 61 | 381, 62 | 397, 69 | 412, 69 |
| Member 2 | 153, 38 | 245, 46 | 278, 49 | 293, 49 | 308, 49 | 297, 49 |

Over the last 900,000 sessions, they gained 16 to 33 MiB and fell again several times, so a leak would be below 40 bytes per session. Those limits do not explain about 200 MiB of the hour's coordinator, or the 110 MiB more of member 1.
Both had about 20 more threads. Raft's blocking pool starts one whenever none is idle, up to 512, and never ends one, and mimalloc keeps a heap for each. That cause is **not proven**, and nothing was changed. The coordinator gained 8 and 34 MiB in the two hours' last 10 minutes, so **neither hour shows its plateau**.
The harness itself grows by 50 MiB per minute, since it keeps every session's state.

## The simulator

**10,000 seeds pass** on the simulated crates of `31f0878e`: 0 to 5,999 without tables, and 6,000 to 9,999 with them. They had 165,833 faults and 25 million answers, and took 35 minutes at idle priority. The build was
optimized, with assertions and overflow checks. The 10,000 first seeds of `store_history` pass too. Earlier runs of several thousand seeds, which were not counted, had five failures:

| Seed | Failure | Cause | Change |
|---|---|---|---|
| 6895, 7436, with tables | A reservation outlived its release. | The product | [Fixed](bugs/reservations/group-drops-repeated-cancellation.md) |
| 365 | An unexplained loss | Three coordinators had one reserved session, a top-level device without binding signed once, and a concurrent erasure took the ID. The checker knew that cause only for other error codes. | It accepts a `conflict` if the ID was erased after the call began. The manual lists the cause again. |
| 2996, 3519 | An unexplained `interrupted` | The simulator itself had sent a rolled-back signer another request for that nonce. | It records each such request, which then counts for that signer and message alone. |

The last two rows widen checkers, for causes that the manual lists. Another model has read each, and agrees. Seeds 237 and 1100 pass, but no change was made for them, so the
[late call at half of the capacity](bugs/blame/hedges-use-up-spare-capacity.md) may return with other random draws.

A third of a seed's time went to libsecp256k1, which derived the same keys for every answer, and signers' metrics were collected up to twice per step. With a cache and one
collection, seeds 0 to 5 took 5.3 CPU seconds instead of 9.3, in one run each at different loads. [Removed safeguards](store-witness-simulation.md#removed-safeguards) has the store witnesses' mutations.

## Fuzzing

Five targets are new. Each edits valid documents, so it needs no corpus, and fails at its start unless the unedited ones are accepted. The approver's target recomputes the message after
each edit, and that of shares the checksum. Otherwise nearly every input would end at that comparison.

The builds had assertions and no sanitizer. The second run continued from the first one's corpus, on `afb7d961` with the fix of the cancellations. Coverage is that of the first run's corpus.

| Target | Executions, first; second | CPU minutes | Lines reached |
|---|---|---|---|
| `approver_requests`, new | 35,957; 9,263 | 12; 4 | 99% of the inspection, the rules and `nestsig-bolt` |
| `psbt`, new | 3,171,834; 842,788 | 16; 5 | 89% of the encoding, 84% of the BIP-373 fields, 88% of the selection of inputs |
| `ceremony_files`, new | 60,227; 28,252 | 11; 5 | 95% of the manifest, 96% of requests and bundles, 97% of the generator |
| `backup_shares`, new | 2,221,550; 854,067 | 11; 5 | 91% |
| `session_history`, new | 787,475; 224,894 | 15; 5 | 99% of the reader, and all of the keys and cursors |
| `replica_links` | 1,474,120; 754,164 | 15; 9 | All of the table's frames, 93% of the links |
| `store_witness` | 3,808,387; 2,618,983 | 15; 9 | 99% of the messages, 96% of the state |
| `chain_records` | 37,348,906; 24,649,431 | 15; 9 | All of the messages, 69% of the settings |
| `link_records` | 49,528,376; 29,278,951 | 14; 9 | Not measured |
| `stored_records` | 319,691; 29,728,253 | 0; 9 | Not measured |

The approver and the ceremony create files for each input, which takes 10 to 20 ms, so their runs are short.

No target found a bug in the product. `stored_records` stopped at an unknown reason, which decodes as `undisclosed` by design, and now allows that. Its first run therefore ended early.

## Second reading of four changed tests

| Change | Finding | Result |
|---|---|---|
| `e9464b7e` accepts a loss after unreliable links at any witness. | The cause is real, but the rule did not require the conflict that erases the nonces. | It now needs a conflict at a holder during the reservation's life. |
| Seven more `RARE_SIGNER_SHAPES` | A signer's own test shows six, with their flags. The test for "at risk" saw only a client's answer. | A new test asks the signer. |
| `cf51eae9` made a slow host slower after its test had failed. | The earlier host keeps 27 to 38% of the load in four seeds, against the earlier limit of 25%. It can hold its stripe: every session was signed, and those after the first 1.2 s took at most 76 ms. | Both hosts run. The earlier one has a limit of 40%, so **its earlier limit is not restored**. |
| `8e7f2bdd` closes a copy's witness link before its parent connects. | No assertion changed. Two other tests close that link while a request waits. | None |

## Tests that depend on their seed

Seeds 1 to 9 gave these misses. None concerns a promise, and none was changed.

| Test | Seeds | Cause |
|---|---|---|
| `queue_that_both_replicas_share_does_not_divide_the_load_for_long` | 3, 8: 7% against 5% | Three levels each hand out 16 old nonces of 1,024. The standby so gets 4.7% until its leftover pool is used up, and one sample of 32 adds to that. |
| `unequally_slow_devices_share_the_load_with_few_hedges` | 3, 8: 293 and 234 hedges against 165 | The slow device runs at its capacity, its attempts are overtaken, and their hedges saturate the fast one too, for up to 3 s. |
| `overload_keeps_the_throughput_wherever_the_bottleneck_is` | 3: 268/s against 270 | Not traced |

The unexplained `interrupted` of `run_with_paused_witnesses_loses_no_reservation` did not recur in 40 runs of its options on `38f504b0`, at a low priority on the busy machine. Every `interrupted` in them had a competing request.

## Not tried

- The hour on the embedded store, on PostgreSQL, with retention or an approver, at a high rate, or with partitions and power loss, which this harness lacks
- A heap profile. The causes of growth are inferred from limits, times and one process's memory contents.
- Fuzzing with a sanitizer, or of the approver's gRPC transport, the channel service, Raft's segment log and the merge of an installed ceremony's files
