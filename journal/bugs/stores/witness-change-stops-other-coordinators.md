# Replacing two witnesses stopped the other coordinators

**Symptom** They answered `overloaded` until their own reload.

**Cause** The store listed only IDs, so they reached no quorum of the new list.

**Fix** The settings hold the addresses. A coordinator dials an added witness once a connected one lists it too, so an older copy cannot lead it to replaced witnesses.

**Tests** `test_witness_change_stops_other_coordinators` and `coordinator_with_the_previous_configuration_follows_a_change_of_two_witnesses`.
