# Releasing an unknown ID destroyed a later reservation

**Found by** a model tester (histories, nonces and PostgreSQL).

**Scripts** stale_release_destroys_reservation, release_overtakes_next_reservation, release_overtakes_reservation,
release_cancels_pending_reservation

**Symptom** After a release had answered `not_found`, a later or racing reservation of that ID was lost or leaked.

**Cause** The release cancelled every past and future attempt of the ID and stored nothing. Cancellations are deferred, copied by replicas
and repeated on new links.

**Fix** The release inserts a finished record without a tree under the reservation's own key, and cancels only afterwards. One insertion
therefore orders the two calls: either the release finds the reservation, or the reservation gets `conflict` and cancels itself. A failed
session also cancels only after its record. Rejected: a separate consumption record, which would cost each reservation a second read.

**Cost** A released ID cannot be reserved again, and such a release costs a write. The previous release can decode the record.

**Tests** `release_of_an_unknown_id_is_ordered_with_its_reservation` and `release_that_the_store_does_not_record_cancels_nothing`.
