# Changing an address after an exchange lost reservations

**Found by** a model tester (core), in the [fix for exchanged addresses](swapped-replicas-lose-reservations.md). `8f30687` does not have it.

**Scripts** changed_address_after_swap_loses_reservations

**Symptom** Two replicas had once exchanged their addresses. When the holder's address was later edited, 10 of 10 live reservations were recorded as `lost`.

**Cause** The sibling had followed the holder at one address. The evidence that it had only moved there was in the history of the address that the reload removed.

**Fix** The sibling has another [installation ID](moved-holder-loses-reservations.md), and so is no successor. For copies of a machine, which share one,
the parent now notes a move when the process first answers, so a later reload cannot remove that.

**Cost** None.

**Tests** The scenario.
