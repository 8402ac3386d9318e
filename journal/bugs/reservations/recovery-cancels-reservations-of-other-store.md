# A recovered store cancelled another store's reservations

**Found by** a model tester.

**Scripts** recovery_cancels_reservations_of_other_store, drill_cancels_reservations_of_production

**Symptom** A recovered store, or a restore drill, with production's name and audit key cancelled 50 of 50 of production's reservations.

**Cause** A pass took every label of a lower branch number for its own, whatever its salt.

**Fix** The 6 bytes of the salt that a label has are now the store's ID. A recovery keeps them, unless it replaces the witnesses and so fences nothing. A pass cancels only entries with that ID. A client's list still opens every label, since the records decide it.

**Rejected** A list of earlier salts in the settings, which changes a stored format and grows.

**Cost** After `--replace-witnesses`, no pass frees a reservation of the earlier branch. Its client frees it by releasing its ID.

**Tests** The scenarios, and `label_opens_only_on_its_own_store_and_after_its_recovery`.
