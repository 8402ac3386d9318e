# Many full first replicas failed a reservation

**Found by** a model tester (claims).

**Scripts** full_first_replicas_fail_reservation

**Symptom** A reservation failed although each of 16 signers had an empty second replica.

**Cause** A round ends at its first failure, so each retry learned of only one full replica.

**Fix** Final refusals of abandoned requests mark their replicas too. A first version marked every failure, and then also marked healthy
replicas that had only answered the round's cancellation.

**Cost** None.

**Tests** The scenario.
