# A session destroyed a nonce that could not sign yet

**Found by** a model tester (histories and nonces).

**Scripts** closed_group_link_consumes_reservations, paused_witness_consumes_reservation

**Symptom** A session that started while a link below a group was closed for 400 ms, or a witness was paused, recorded `nonce_lost`. Every
holder had its part until then.

**Cause** A signing request consumes the part of each node that receives it, and the coordinator knew only its own links. A group waited 250
ms for a link, and the attempt ended with the call.

**Fix** A session first sends a Check down the tree: a Query whose negative answers carry a sealed report. A group waits for a closed link,
and a signer asks its witness unless that has answered within 50 ms. Only a check that passes leads to a claim. A holder that is silent at
the deadline fails the session and leaves the reservation. The attempt then has its own timeout of 8 to 60 s, of which any level waits half
for a link. If the coordinator never sends it, nothing is released or recorded.

Rejected: the longer timeout alone, which loses the nonce in any longer pause. A plain Query, which names no culprit below the top level.
Claiming in parallel with the check, which would make a coordinator without a link block its peers for the whole timeout. Keeping a secret
nonce to sign again, which promise 2 forbids.

A second model tester found three regressions in the first version. A delayed answer to a check was never repeated, so checks now use
`Repeat`. Checks that waited for a dead leaf counted against the links of healthy children, which now count only unanswered ones. And sessions that
a pause had held reached a signer's rate limit together, so such requests now wait for it, and checks fail while one does.

**Cost** One more round trip through the tree for each session with a reserved nonce, without curve arithmetic. Its effect on throughput was
not measured. A tree whose round trip exceeds half of the timeout answers `outcome_unknown` first, and the repeat gets the signature. The
link protocol has two new records behind a capability, and a child without it gets a Query. A stopped holder is now `failed` with `timeout`
at the deadline, instead of `nonce_lost` after 250 ms. An attempt that was already sent is still lost if a link closes or a stall outlasts
its timeout, and so is one that an unavailable approver refuses.

**Tests** In the simulator, `silent_holder_at_any_level_is_named_and_keeps_its_reservation`, `session_waits_for_a_closed_link_at_any_level`
and `session_during_a_long_pause_of_the_witness_consumes_nothing`. Every simulated run also checks that a loss follows a restart, or a fault
after the claiming call began.

Two faults remain while a cluster mixes this release with the previous one, and their scenarios are expected to fail. Below an old group, a dead holder
is reported as that group's `unavailable`, since only a signing request would bring a report. And an old coordinator answers `invalid_request` for an
ID that was released without a reservation, and takes the path of a recorded loss for one name.
