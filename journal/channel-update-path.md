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
