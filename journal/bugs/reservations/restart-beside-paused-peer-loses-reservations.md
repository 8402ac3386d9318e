# A restart beside a paused peer lost reservations

**Found by** a model tester (reservations).

**Scripts** `restart_beside_paused_peer_loses_reservations`, `restart_beside_disconnected_peer_loses_reservations`.

**Symptom** During a rolling change of `addresses`, the only coordinator that listed the holder paused for 2 s. Another restarted, and its query recorded the live reservation as `lost`.

**Cause** A peer without a status counted as having no replicas. So did a peer of 8f30687, and a status of up to 10 s ago counted as current.

**Fix** The store reports whether a coordinator that it counts has sent no status for 1 s: a member of a replicated store, or the holder of an advisory lock in
PostgreSQL. Such a peer may have any replica. A coordinator then concludes a loss only for an issuer that it has met itself, at an address that it still has. A peer of 8f30687 has the same effect.
Nonces of replicas without tags name no issuer, so [they stay `unknown`](replica-added-beside-device-loses-reservations.md).

Rejected: waiting 10 s after a start, which a longer pause defeats; and requiring every peer for every loss, with which one dead member hides every reboot.

That fix did not suffice on PostgreSQL, if the peer has also lost its connections. Take two executions that are equal until then. In one the peer and the holder keep running, and in the other
their site is destroyed. The restarted coordinator has no address of either, and PostgreSQL has no list of members, so its inputs are the same.
The first execution needs `unknown`. The second needs `lost`, as after the removal of a replica or a reboot of all machines.
Telling them apart takes a stored membership, and a command with which the operator removes a coordinator. [Both exist now](../../store-chain-postgres.md#coordinators).

**Cost** While a peer is silent, a coordinator answers `unknown` for a reservation whose holder stopped before that coordinator's own start, or was removed from its `addresses`.

**Tests** Both scenarios, `silent_peer_or_one_without_tags_is_no_evidence_about_an_issuer_that_was_never_met` and `stopped_coordinator_is_a_silent_peer_across_restarts_until_it_is_removed`.
