# The last coordinator on PostgreSQL never found a reservation lost

**Found by** a model tester (reserved nonces), in the fix for [added replicas](added-replica-loses-reservations.md).

**Scripts:** last_coordinator_never_finds_reservation_lost.

**Symptom.** With its only peer dead, a removed replica's reservations stayed `unknown`.

**Cause.** A loss needed the peers' lists of replicas, and a dead peer sends none.

**Fix.** A stopped peer no longer keeps them `unknown` (`fae3cfd`). Since PostgreSQL [records its coordinators](../../store-chain-postgres.md#coordinators), the operator first removes that peer.

**Why the operator must name it.** Take two executions. In one the peer and the holder run on, cut off from PostgreSQL and from the last coordinator. In the other their site is destroyed.
The last coordinator no longer lists the holder, and its inputs are equal in both, for any length of time. `lost` is irreversible, and in the first execution it ends a reservation
that could still sign. So no timeout is correct. `21bc6881` answered `lost` unaided in both, which was [a bug of its own](restart-beside-paused-peer-loses-reservations.md).
The scenario's former expectation is therefore not kept as an expected failure.

**Cost.** One command for each retired coordinator. Until then, those reservations stay `unknown`.

**Tests.** The scenario, which removes only the stopped coordinators.
