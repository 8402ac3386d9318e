# Sessions with a reserved nonce go through substitutes

## Problem

A session waited for its holder until that was silent, which takes 500 ms. The failure then travelled to the coordinator, which read the store, fetched the
nonce through the whole tree and signed again. Each later session paid those three trips too. On 60 machines, [a pause of one group host](where-the-time-goes.md#faults)
failed about 15,000 sessions. A request that a live replica held was never hedged.

## Design

Each parent sends the identical request to another replica of the child. `FetchAndSign` names the reservation by its attempt ID and carries the expected contribution.
The receiver runs its Fetch, compares, and continues as for a Sign. That happens in `Parents`, so signers and groups answer alike.

| Decision | Reason |
|---|---|
| One record, not a Fetch and then a Sign | With all latency on the link to a restarted group, two exchanges never fit a timeout that one fits. The parent also needs no cache of nonce IDs. |
| The hedge starts at the parent of the late replica | Only that level can name the replica. A hedge from the top would repeat all leaves' work, and reach the same replica. |
| A replica that lacks the nonce answers with a state | A sealed report costs more than a signature, and the sibling of an unreplicated signer always declines. Only a Fetch shows a loss, as before. |
| The record has the contribution | A dishonest descendant could otherwise make a rebuilt group fail the path check, which would blame that group and release its children's parts. |
| A rebuild asks all children at once, and accepts cached entries | The Sign that follows shows whether the parts exist. The search of one child first doubled the trips at each level without an entry. |
| Tokens, and a delay that grows with futile hedges | A slow leaf makes a request overdue at every level, and 3 replicas on 4 levels would send it 81 times. |
| Missed heartbeats and closed links need no token | They concern that process alone, so they cannot cascade. |
| A holder that has lost three times without signing is skipped for 1 s | The loser's request leaves the coordinator's window. If it were still sent, nothing would bound that holder's queue. |
| A wrong signature is retryable while a sibling has not declined | A corrupt substitute could otherwise win a race, and fail a session that the holder would have signed. |
| A reservation at a paused replica fails and starts again | Two replicas' nonces under one attempt ID would make a fetch ambiguous. |
| A rebuilt entry belongs to the link of its FetchAndSign | Its sender has an entry, and forwards the Cancel. Otherwise every hedge would start a [pass](quota-reconciliation.md). |

A replicated child's part is lost only if every replica says so, since one replica may lag behind the other two. A parent remembers that an address has announced
`REPLICATED`. If it has restarted since, and finds neither the issuer nor a successor, it asks every responsive replica.

## Results

In the simulator (`substitutes.rs`), with replicated groups and single signers:

| Case | Before | After |
|---|---|---|
| A group's replica is paused, 50 sessions/s: p80 and maximum | 213 ms, 493 ms | under 30 ms, under 200 ms |
| Every group holds 5% of its requests for 250 ms: p99 | 263 ms | under 100 ms |
| A group's replica is paused at 90% of the capacity: maximum | 1,045 ms | under 500 ms |

With three replicas of each signer (`table_substitutes.rs`), the slowest session after a signer's or witness's crash, pause or partition took 12 to 54 ms.
With 5% of all signers' requests held, p99 was 20 ms, and the signers' parent sent 79 hedges to its own parent's 6.

On real processes, at `4d7f9781` on 32 threads without IFMA: `table-held-requests --tree custody --rate 4000 --duration-s 15 --channel-count 40000`, three pairs of runs.
Every session was signed in time. Times are in ms. These runs are shorter than those of a published rate, and `large.toml` was not measured.

| | No fault | 1% of each signer's requests held for 250 ms |
|---|---|---|
| p99 of sessions with a reserved nonce | 45, 49, 53 | 61, 55, 56 |
| p99 of sessions with a fresh nonce | 41, 43, 45 | 74, 72, 71 |
| p99 of a whole update, which is two sessions in a row | 80, 85, 90 | 114, 113, 110 |
| CPU per session | 3.32, 3.57, 3.66 | 4.10, 4.49, 4.32 |
| Requests to substitutes per session | 0.011, 0.007, 0.008 | 0.081, 0.082, 0.083 |

Without hedges, the p99 of sessions was 316 on `large.toml` at `f909ecd`. No run compares both on one tree.

A failover of everything at once did not collapse. On 12 cores of a busy machine, the first replica of every group and signer of `custody.toml` was paused for 8 s, under 2,000 sessions/s
that were uniform over 60,000 channels. In that one run, all 32,000 sessions were signed, the slowest in 386 ms.

## Wrong guesses

- The delay first settled at one futile hedge per 256 requests. That sent 0.03 to 0.04 requests per session without any fault, on a busy machine, so it is now one per 1,024.
- A holder's verdict was taken for final, which [failed the sessions of a group that lacked one link](bugs/reservations/cut-off-group-fails-reserved-sessions.md).
- A hedge that loses its race can outlast the Cancel, and [left an entry behind](bugs/reservations/cancelled-reservation-is-rebuilt.md).
