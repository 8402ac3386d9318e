# Testing the table of bindings

A model reader that had not written the [table](replicated-nonces.md) tried to make one nonce sign twice, by reading and with tests of the real core.
No cryptographer has reviewed it. The tests are in [`nestsig-signer-core/tests/table`](../crates/nestsig-signer-core/tests/table).

## Findings

| Finding | Effect | Test |
|---|---|---|
| An incarnation's ID was a counter of its `NonceSource`, and the table trusted the count of acknowledgements of any chain with that ID. Comparing the token too would not have sufficed. | A clone that passed a second source's chain signed again, with honest witnesses. | `chain_of_another_source_*` |
| `bind_signature` took a signature of any key. | A caller created tables with a key that it knew, wrote their peers' frames, and got two signatures of the real key. It needed no clone. | `table_of_another_key_releases_nothing` |
| Without a clock, the counters of member IDs started at 1 again once all three replicas had restarted together. | One replica, restored from an older snapshot, outranked both peers at once, and every reservation was lost. No nonce was reused. | `snapshot_from_an_earlier_table_outranks_no_peer` |
| Moving derived scalars out of a batch left copies in its buffer until the witness answered. | A refused second signature reveals the key to whoever reads that memory. Found by reading. | None |

All four are fixed. The node never made the calls of the first two, but the core promises that no caller can. No execution of the protocol itself reused a nonce.

## The departures from the specification

| Departure | Judgement |
|---|---|
| Signatures are in no batch, and wait for a checkpoint that lists their binding. | Safe, and simpler. Two copies with one digest have listed the same entries and members. |
| A proposal skips the witness. | Safe. It is a signing request from a party that has the key: it confirms nothing and raises no member. |
| An outranked replica starts a new member, on the same chain. | Safe. It equals a restart, since the ID is new and a checkpoint's position is never reused. |
| The counter had no clock. | Safe, but it caused the third finding. |
| A name's 16 bytes hash the member's ID and a counter, and are not drawn. | Safe. Only clones repeat them, and the witness lets one of those publish. |
| The signature is computed before its binding is checked. | As specified. A parent gets any number of computations with one nonce, which [Security](../docs/security.md#replicated-nonces) states. |
| A replica without a table names the hash of its members. | Safe. Only those three members can create that table, so none has a predecessor in it. |
| Slots are a vector, up to 25 million. | A frame with a valid HMAC can make a replica allocate them all, about 1.8 GB. Only a holder of the key can write one. |

## The simulation

The core cannot be cloned, so each process records its inputs, and a replay of any prefix is its clone or rollback. An execution has up to seven processes.
It delivers, drops, reorders, replays and edits frames, replays acknowledgements, restarts witnesses, passes the table another witness's chain, closes and reuses
slots, and sends conflicting requests. In about half of the executions some or all witnesses acknowledge everything and repeat their token; those replicas are not cloned.
One in ten of the prepared tables needs two frames. The core has no quota, so mixed quotas are not simulated.

Three choices let it reach executions with a further process at two indexes:

- Most actions are whole exchanges between two or three processes, and only one is a run of single steps.
- Each seed enables half of the actions.
- At the end, random pairs try to sign the slots with new messages, which turns a forgotten binding into a reuse.

In 3,000 seeds the first version missed four mutations that reuse a nonce, and showed a fifth only as a missing table. It never replaced a table, never delivered a proposal before
the receiver's own request, and seldom lost frames during a join. A failure to recover, at seed 13, was the harness's own: it bound an older signature instead of the new one.

| Run, before counters had a clock | Result |
|---|---|
| 400,000 executions: 188,969,282 inputs, 100,925 clones, 1,073,273 ended members, 1,100,040 released and 2,257,840 erased signatures | No reuse |
| 20,000 executions, after which one process of each index goes on | A common table forms and signs. |
| 3,000 executions with an honest parent, and six successive restarts, rollbacks, witness restarts or pauses | No confirmed reservation is lost. 166,728 were live at the end. |

With the clock, 45,000 executions whose start times rise and fall reused no nonce and formed a common table.
The tests take 14 s of one core in CI.

This is evidence, not proof: the simulation misses one mutation that does reuse a nonce, and the third finding came from reading.

## Mutations

`python3 crates/nestsig-signer-core/tests/table/check_mutations.py` builds a copy of the core for each entry of `mutations.toml`, and runs all tests on it.
That takes about 10 minutes of one core, so CI does not run it. The table names one scripted test, and the first seed at which the simulation reuses a nonce.
A test fails by a reuse unless it has an asterisk. CI runs every seed below.

| Mutation | Scripted test | Seed |
|---|---|---|
| `digest-without-entries` | `rolled_back_replica_that_merges_another_binding_gets_another_digest` | 1189 |
| `any-chain` | `no_other_witness_acknowledges_the_table_after_a_failover` | 155 |
| `keep-partial-join` | `partial_join_is_discarded_when_the_members_change` | 4108 |
| `changes-cover-all-slots` | `frame_of_changes_says_nothing_about_unlisted_slots` | 790 |
| `ignore-range-gap` | `join_waits_for_a_lost_part_of_a_transfer` | 15474 |
| `truncate-transfer` | `join_copies_every_slot_of_a_transfer_in_several_parts`* | 489 |
| `join-drops-high-slots` | The same* | 31, a lost reservation |
| `bind-without-table-id` | `cached_nonce_does_not_sign_in_the_next_table` | 33 |
| `member-id-from-token` | `repeated_token_gives_a_restarted_process_another_member_id` | 34 |
| `constant-member-id` | `repeated_token_gives_the_next_member_of_a_process_another_id` | 8 |
| `nonce-without-table-id-or-salt` | `cached_nonce_does_not_sign_in_the_next_table` | 0 |
| `conflict-keeps-binding` | `two_bindings_close_the_entry` | 86 |
| `forget-closed-slot` | `replayed_frame_does_not_reopen_a_closed_entry` | 0 |
| `no-hmac` | `reflected_frame_confirms_nothing` | 6292 |
| `keep-table-after-witness-restart` | `table_is_dropped_when_its_witness_restarts` | 155 |
| `unwitnessed-frames` | `only_one_of_two_clones_confirms_a_binding` | 637 |
| `keep-table-when-outranked` | `outranked_member_drops_its_table` | 47 |
| `accept-outranked-sender` | `outranked_sender_confirms_nothing` | 7703 |
| `join-from-one-peer` | `join_needs_both_peers` | 8 |
| `join-from-old-frames` | `join_ignores_frames_with_other_members` | 740 |
| `join-from-unequal-tables` | `join_needs_peers_with_one_table` | 8 |
| `keep-abandoned-table` | `table_that_neither_peer_names_is_abandoned`* | 0, no common table |
| `answer-without-confirmation` | `entry_is_confirmed_only_when_it_survives_its_issuer`* | 0, a lost reservation |
| `release-without-confirmation` | `witnessed_signature_waits_for_a_peer` | 0 |
| `release-without-witness` | `confirmed_signature_waits_for_its_own_witness` | 520 |
| `release-after-entry-change` | `close_erases_the_signature`* | 0 |
| `confirmation-survives-change` | `witnessed_signature_waits_for_a_peer` | 0 |
| `proposal-confirms` | `proposal_confirms_nothing` | 1842 |
| `repeat-skips-checkpoint` | `repeated_request_passes_the_witness_again`* | 0, no signature |
| `incarnation-id-repeats` | `chain_of_another_source_releases_nothing` | 155 |

The first ten are the [six readings](replicated-nonces.md#the-model-before-the-code) of the specification. The model's 15 safeguards are the rows from
`constant-member-id` to `release-without-confirmation`. The simulation does not find six more mutations, the first five not in 40,000 seeds:

| Mutation | Scripted test | Why |
|---|---|---|
| `nonce-without-table-id` | `derived_nonces_match_the_formula_and_the_vectors`* | The name's 16 bytes make it redundant: a member has one table. |
| `nonce-without-salt` | `unconfirmed_entry_of_a_predecessor_has_another_nonce`* | The table's ID and the version make it redundant. |
| `accept-other-table` | `frame_of_another_table_changes_no_entry`* | No reuse is known without it. The model check found this rule redundant too. |
| `keep-entries-of-discarded-join` | `discarded_join_leaves_no_confirmation` | **A gap of the simulation.** The reader first took this rule for redundant, but a kept entry also keeps its confirmation by an outranked peer. |
| `proposal-merges-anything` | `proposal_only_binds_an_identical_open_entry`* | A real proposal lists only bound entries, and still confirms nothing. |
| `any-key` | `table_of_another_key_releases_nothing` | The simulation has one key. |

## Other checks

| Check | Result |
|---|---|
| Merge | Idempotent, commutative and associative on all triples of 39 entries, which have three values in each field |
| An end between computation and release | In the core: a close, a peer's close, slot reuse and three kinds of dropped table, before each of four steps in two orders. In the signer: a freeze, a cancellation, slot reuse and a restore, at four stages. Nothing is released. |
| Vectors | Five nonces, a binding, its frames and its signature. The tests also compute the derivation and the frames from their formulas. The binding and the signature are only recorded. |
| Fuzz target `replica_links` | 274,610 runs in 7 minutes, without a sanitizer and without a failure. It sends a signer statuses, and frames with a valid HMAC. Only the parser gets slots above 255. |
| Taint check | `self-test` now signs two sessions through three tables. `nestsig-signer` passes on all four back ends, with 3% more instructions on IFMA. A branch planted in each of `derive_secret`, `compute_tag`, `draw_public_bytes` and `move_derived_scalars` was reported. |
