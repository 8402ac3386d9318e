# A coordinator claimed a nonce whose holder it could not reach

**Found by** a model tester (claims).

**Scripts** stalled_link_consumes_reservations, reordered_addresses_bypass_link_check

**Symptom** Sessions recorded `nonce_lost` on one coordinator, although its peers reached the holder.

**Cause** The test before the claim saw only closed links. A closed link also forgot its replica ID, so a stored index chose the wrong
replica.

**Fix** A claim needs an answer from every holder (see [the design](closed-group-link-consumes-reservations.md)), and each address keeps
its tags (see [how a holder is found](added-replica-loses-reservations.md)).

**Cost** None beyond those.

**Tests** Both scenarios, and `coordinator_without_a_link_claims_no_nonce_that_a_peer_can_use`.
