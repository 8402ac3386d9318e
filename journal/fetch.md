# Groups rebuild their part of a reservation

## Problem

At `21bc6881`, a clean restart of one group replica lost 20,000 of 20,000 reservations, although a group holds no secret. A paused group stalled every channel.

## Design

A reserved aggregate has no offset, so it is a function of the children's nonces. `Fetch` names a reservation by the attempt ID of its Commit, which every level
knows, and creates no secret nonce. A group without an entry asks its children and aggregates again. The parent compares the result with its own copy.

| Decision | Reason |
|---|---|
| Sign first, and fetch only after a failure | Keeping no cache would cost every session a trip through the subtree. |
| Ask a child's replicas one after another | Each group that is asked asks its own children, so parallel requests multiply by the replicas of each level. |
| A group remembers a failed fetch for 100 ms | The first version searched anew for each replica of its parent. Below 7 levels of 3 replicas, one query of a dead leaf took 0.8 s of CPU, and lost reservations stayed `unknown`. |
| A group without an entry searches one child first | After a release, all parts are gone, and one child shows that. |
| Only a possible holder's answer shows a loss | A signer's sibling has never had the nonce. Replica tags still decide who may be the holder. |
| A Fetch may be answered by a Loss | Otherwise a failed rebuild names only the group. |
| A session's Fetch may be answered by a Failure | In the first version, a dead leaf below a restarted group made every repeat name that group as `late`. The session now keeps the fetch's culprit if its attempt names an ancestor. |
| A silent holder with a working sibling is a verdict only after a fetch | On 60 machines at their capacity, a pause of one group host failed about 15,000 sessions whose fetches had no time. The simulator showed the same with short calls. |
| A rebuilt entry belongs to no link, and asks for a new list | Its parent may have no entry, so only [reconciliation](quota-reconciliation.md) can free it. |
| Only the tree's enrolled parent may cause a rebuild | A group's children cannot tell its parents apart. |

Fetch replaced the Check record and the search for a holder. It added 1,049 lines of source and removed 513.

A child that answers with another nonce is detected by the first ancestor that still has its copy, and blame ends at that ancestor's child.
A child without fetches can only be queried by its nonce ID, which the restarted group has lost.

## Tests

`rebuilt_parts` in the simulator restarts, removes, pauses and partitions groups, and crashes one at each 0.4 ms of a session. Seeded runs no longer excuse
a loss by a group's stop, unless some node lacks capabilities.
