# `nonce watch` printed `lost` for a reservation that had signed

**Found by** a model tester (clients).

**Scripts** nonce_watch_reports_consumed_nonce_as_lost

**Symptom** A watched reservation was consumed and deleted by retention. The next change of an epoch made the command print it as lost, which costs a
needless reconnection.

**Cause** A watcher takes `expired` for a loss. The command's end check read only the first open reservation, and did not untrack the ones that had
ended.

**Fix** The end check reads all reservations in turn, and untracks each that has ended. The manual tells a library's callers to do the same.

A reservation could still end and be deleted between two queries, since deletion went by the age of its ID. That of an idle channel was deleted within a second
of its loss, so even the query that recorded the loss could answer `not_found` (`query_of_lost_reservation_answers_not_found`).

Every ending now stores its time in a field of its own, and the reservation stays until the horizon has passed that. A running watcher therefore sees each loss.
A query answers `expired` afterwards, also during the deletion, and watchers report that as *ended*, apart from losses.

**Cost** The command sends up to 256 queries per second instead of one. An ending has 8 more bytes.

**Tests** The scenario, `query_of_lost_reservation_answers_not_found`, `reservation_stays_until_the_horizon_passes_its_ending` and
`deleted_reservation_has_ended_and_a_missing_one_is_lost`.
