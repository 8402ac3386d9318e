# The last coordinator on PostgreSQL never found a reservation lost

**Found by** a model tester (reserved nonces), in the fix for [added replicas](added-replica-loses-reservations.md).

**Scripts:** last_coordinator_never_finds_reservation_lost.

**Symptom.** With its only peer dead, a removed replica's reservations stayed `unknown`.

**Cause.** A loss needed the peers' lists of replicas, and a dead peer sends none.

**Fix.** A stopped peer no longer keeps them `unknown` (`fae3cfd`). Since PostgreSQL [records its coordinators](../../store-chain-postgres.md#coordinators), the operator first removes that peer.

**Cost.** None was measured.

**Tests.** The scenario.
