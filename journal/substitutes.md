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
