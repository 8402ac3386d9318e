# One refusal sent reservations to a cordoned replica

**Found by** a model tester (claims).

**Scripts** refusal_sends_reservations_to_cordoned_replica

**Symptom** With the first replica cordoned, one refused reservation blocked all others for 10 s.

**Cause** A refusal ranked like a cordon, and the first address won the tie.

**Fix** A cordon ranks below a refusal. See [the ranking](reservations-ignore-working-replica.md).

**Cost** None.

**Tests** The scenario.
