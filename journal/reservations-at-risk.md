# Reservations at risk

## Problem

A watcher reported a reservation only once it was lost. A cordon or a dead holder changed no epoch, so an operator could not tell which channels to reconnect before a restart,
and nothing listed a client's reservations. Each session of a dead holder waited for its whole timeout.

## Design

| Decision | Reason |
|---|---|
| `at_risk` is a field beside `state` | A program that follows the manual of `21bc6881` knows five states, and keeps a `live` nonce. |
| The holder assesses a cordon itself | Its parent cannot tell a cordoned signer, which has the only copy, from a cordoned group, which has a cache. |
| A record of its own, Assess | A group of `21bc6881` closes the link on an unknown state, and may be the parent of an upgraded signer. |
| `silent` is a fetch's result, and not every `unknown` | An overload also answers `unknown`, and must not make a node reconnect all of its channels. |
| A second query follows a successful fetch | The record has the nonce IDs of the groups' first processes. After their restart the first query never reaches a signer, and that is the state in which signers are cordoned for an upgrade. |
| The first silence in a replicated child changes no epoch | A watcher would fetch every reservation while the failover needs the capacity. |
| A local reservation at a replicated signer is always at risk | That silence would otherwise go unnoticed, and a new reservation is safer. Signers thus send the state without a cordon, as groups do. |
| A watcher queries a silent holder's reservations again only after a pause of 5 s | That holder's return changes the epoch. |
| The list comes from the nodes' labels | The store's prefix also has every reservation that has ended, so a scan would grow with the history. |
| The client library filters by state | Each state is a query with its own admission, authorization and check against pinned keys. |
| Sessions fail early only once an outage has outlasted a whole timeout | Failing at the first verdict would record a failure for a pause of 600 ms, which waiting survives. The short fetch that remains dials the holder again. |

A parent can infer a group from a state at risk, if the child announces neither a cordon nor replication. The record has the same format and size as a signer's, and any signal that reaches the client
through that parent tells it as much.

## Limits

A list omits a reservation if no reachable node has an entry for it. An outage is remembered by each coordinator, and only while a session waits at least once per second.
