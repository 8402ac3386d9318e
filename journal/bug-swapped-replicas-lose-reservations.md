# Replicas that exchanged their addresses lost their reservations

**Found by** a model tester (reserved nonces), as a lead from the code.

**Scripts** swapped_replicas_lose_reservations

**Symptom** After a proxy's two fixed addresses exchanged their targets, 10 of 10 live reservations were recorded as `lost`.

**Cause** Any other process at the issuer's address counted as its successor. If that address reconnected first, the sibling was asked and believed.

**Fix** A process that has also answered at another address of the child is no successor. The reservation is `unknown` until the other addresses answer.
Rejected: never believing a successor while a link is closed, which hides every restart while a standby is down.

**Cost** A signer that restarts with its sibling's entropy has that sibling's tag, so its loss is found only once the sibling answers.
The simulator restarts signers like that. `restart_of_the_issuer_is_a_loss_while_its_sibling_is_down` therefore now restarts a group at each of three levels,
and its previous set-up is `restart_with_the_tag_of_a_sibling_is_a_loss_once_that_answers`.
A process that the parent has never met still counts as the successor, even if the issuer has moved to an address that is unreachable.

**Tests** The scenario, which failed without the fix, and those two tests.
