# Replicas that exchanged their addresses lost their reservations

**Found by** a model tester (reserved nonces), as a lead from the code.

**Scripts** swapped_replicas_lose_reservations

**Symptom** After a proxy's two fixed addresses exchanged their targets, 10 of 10 live reservations were recorded as `lost`.

**Cause** Any other process at the issuer's address counted as its successor. If that address reconnected first, the sibling was asked and believed.

**Fix** A process that has also answered at another address of the child is no successor. The reservation is `unknown` until the other addresses answer.
Rejected: never believing a successor while a link is closed, which hides every restart while a standby is down.

**Cost** None remains. A signer that restarted with its sibling's entropy had that sibling's tag, and a process that the parent had never met still
counted as the successor, until [installation IDs](moved-holder-loses-reservations.md) settled both.

**Tests** The scenario, which failed without the fix.
