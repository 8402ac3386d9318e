# A coordinator without children stayed ready

**Found by** a model tester (load and faults).

**Scripts** `coordinator_without_children_stays_ready`.

**Symptom** One of three coordinators lost every link to its children. Its `/ready` stayed 200, and clients kept returning to it: 158 to 247 of 800 reservations took over 1 s.

**Cause** Readiness covered only the store and the start.

**Fix** The state machine compares its own links with its peers' statuses. A child counts as unreachable after twice its heartbeat timeout.

| It can sign in no tree, and | `/ready` | Clients are told |
|---|---|---|
| a peer can | fails | yes |
| no peer can, and it reaches a child | passes | no |
| no peer can, and it reaches no child | fails | no |

Failing whenever it cannot sign was rejected. One stopped signer would take every coordinator out of its load balancer, and the client libraries would hold their calls.
Nobody could then read a commitment to close a channel, or learn the culprit.

**Cost** None measured. A partition that drops packets on idle links shows only after a call or the keepalive's timeout.

**Tests** The scenario, `coordinator_is_not_ready_while_only_its_peers_can_sign` and `coordinators_that_all_lack_a_child_are_ready_until_they_lack_every_child`.
