# Simulating the store's witnesses

**Problem** No simulator had run the detection of rollbacks, and Raft's had no coordinator. [The protocol](store-witnesses.md) was model-checked without
the cutoff, retention, six witnesses or any of its code. The simulations below, and their review of that code, are model-made.

## Three kinds of run

| Run | Real code | Faults | Seeds run | In CI |
|---|---|---|---|---|
| `store_history` | Coordinators without a tree, and 4 or 6 witnesses | 32 kinds, 40 per seed | 20,000 passed, and 4,000 pass since recoveries also use earlier configurations | 200 |
| The last two phases of every seed | Also signers, groups, reservations and the sweep | Crashed witnesses, rollbacks, forks, lossy failovers, a recovery | 2,200 alone, of which three showed the bug of a recovered fork; 248 with all phases pass | 48 |
| Raft's `simulation::coordinators` | Also three Raft members | Power loss, pauses, partitions, full and old disks, a restore of all members | 600 pass | 16 |

One run with everything was rejected: a seed without a tree takes about 50 ms, and the bugs below needed up to 5,000 seeds. The price is two small drivers of `StoreWitness`.

Raft's executor, disks and network stayed in its tests, which implement `nestsig_sim::StoreMembers`. As a feature of that crate, they would have entered every binary that a
workspace build links. Those runs have their own phases and only the clients' checker, since the others read the model's record of when each value became durable.

## Bugs found

| Bug | Found by | Fix |
|---|---|---|
| A coordinator answered `expired` once a quorum had the ID's time, although those witnesses had already given a recovery its cutoff. The new branch then signed the ID. | One seed of 3,200 | A reply from a later branch does not count. |
| After a failover between the read and the commit of `store recover`, the lagging copy was declared complete, and no ID was closed. | One seed of 8,000 | The commit requires the links that were read. |
| The recovery of a backup from before the list grew from four to six asked three witnesses, which share only one with a quorum of six. | Reading | The next row's fix covers it. |
| A backup with its old configuration asked witnesses that had left the list. Their cutoff was old, and their successors were not fenced. | Seed 12 shows it. | [A witness holds the list](store-witnesses.md#retired-witnesses) of its checkpoint. |

Each has a test in `nestsig-coordinator/tests/durability/recovery.rs`. [Write intents](store-write-intents.md) have since fixed one more:

- **A recovered fork returns what it never confirmed.** A coordinator writes before it learns that its store was replaced. If that copy is then recovered, an ID that the other
  copy had answered has a second record. A signature is withheld until `repeated_erasures` is set, and a reservation is returned at once. No record said which link had written it.

A wrong guess: eight of 200 seeds ended refused after `--replace-witnesses`. Coordinators that had kept running gave the new witnesses their confirmed checkpoint of a higher
branch. That is safe, and the manual already says to stop them.

## Removed safeguards

Each is removed from outside, by altering messages, snapshots or saves. The seed is the first that shows it, and passes with the safeguard.

| Removed | Seed | Result |
|---|---|---|
| The check that a snapshot contains a quorum's replies | 0 | `not_found` after an answer |
| The challenge | 2 | `not_found` after an answer |
| Its dependence on the call's connection | 2 | `not_found` after an answer |
| Confirmation by a quorum | 117 | A second signature |
| The coordinator's comparison of hashes | 18 | A second signature |
| The witness's comparison of hashes | 287 | A second signature |
| The commit's content in its hash | 18 | A second signature |
| The link in the snapshot of its own write | 33 | `not_found` after an answer |
| Values and links from one read | 2 | `not_found` after an answer |
| Adoption only of confirmed checkpoints | 19 | A signature after its erasure |
| Adoption only forwards | 2 | `not_found` after an answer |
| The sync before a reply | 78 | `expired` without a cause |
| The fourth witness | 31 | `expired` without a cause |
| One stale witness at a time | 19 | `not_found` after an answer |
| A new ID for an emptied witness | 87 | A second signature |
| The comparison of branches | 2 | `not_found` after an answer |
| The joint list during a change | 88 | A second signature |
| The list in a witness's reply | 12 | `not_found` after an answer |
| The cutoff | 2 | `not_found` after an answer |
| Withheld results | 39 | A signature after its erasure |
| Write intents | 86 | A second signature |
| The position of the latest answer | 6 | A second signature |
| The horizon of a deletion | 1 | A second signature |
| A refusal only from a later snapshot | 1 | The intact store is refused |
| Adoption | 4 | A stall with one witness down |
| Pruning only of confirmed links | 13 | The intact store is refused |

With real sessions, witnesses that agree with everything give `not_found` after a signature and admit a restored Raft cluster, and a sweep that deletes every old record loses a live reservation.

Eight further safeguards of the design were later removed from the source itself, once, each for seeds 0 to 999 and the tests of `nestsig-chain` and of the coordinator's durability.

| Removed | Failing seeds | Failing tests |
|---|---|---|
| The witness's comparison of branches | 165 | 2 |
| The comparison of hashes in the confirmation | 130 | At least 4 |
| The confirmation of a joint list | 1: a second signature in seed 474 | None |
| The stored base | 1: a stall in seed 103 | 1 |
| The coordinator's comparison of branches | The run did not end, and was stopped after 5 CPU minutes. | 1 |
| A write's precondition | **None** | 2 |
| Adoption only if no stream goes back | **None** | None, until `witness_adopts_no_checkpoint_with_more_commits_in_which_a_stream_goes_back` |
| The new list's precondition | **None** | None, until `copy_that_lacks_a_confirmed_commit_gets_no_new_list` |

| Not removed | Why |
|---|---|
| Changed rows in the digest; durable snapshots | They belong to the stores, whose own tests cover the first. |
| One stale witness per call | It is an assumption, and has no code. |

## Tests that had passed by chance

The witnesses' messages changed the random draws, and five scenarios failed. Each also failed without witnesses, in one to five of six other seeds.

| Test | Cause | Change |
|---|---|---|
| `idle_distant_tree_takes_a_sudden_load_with_reserved_nonces` | Two causes of needless waits for a slot | Fixed in the product |
| `check_is_repeated_after_a_stalled_decision` | Its repeat went to a random coordinator, and a peer must wait for the abandoned claim's timeout. | It runs with each. |
| `overload_keeps_the_throughput_wherever_the_bottleneck_is` | Batches of 0.7 s made a window of 4 s count 267 or 321 per second. | A batch is spread over its duration. It still fails in some other seeds. |
| `slow_approver_without_a_queue_gets_its_whole_load` | This expected failure looked only at the last 500 calls. | It also needs 90% of all. |
| `hedges_at_signers_with_several_cores_do_not_use_up_the_spare_capacity` | An open remainder of its bug | It allows one late call in 400, beside an expected failure that allows none. |
