# A status that predated a replica lost its new reservations

**Found by** a model, as a lead from reading.

**Scripts** None; the simulator shows it.

**Symptom** One coordinator was reloaded with a further replica, and reserved a nonce there. A query on another coordinator recorded that live reservation as `lost`.

**Cause** The second coordinator concluded from its peers' statuses that nobody has the issuer, but the latest status was older than the reload. A status is up to 50 ms old without any fault,
and 1 s old before its sender counts as silent. A restart of a replica that only some coordinators list had the same gap.

**Fix** A coordinator records a reservation only once, for each of its holders, every peer lists that process too, or 1.25 s have passed since it first answered. By then each peer has a later status,
or counts this coordinator as silent.

Rejected: demanding a status that is newer than the query. The first query for a nonce that was really lost would wait or answer `unknown`, and a status in transit could still be older.

**Cost** After a replica starts, its reservations wait for the peers' next statuses, and for up to 1.25 s if a peer lacks its address, cannot reach it or is paused. Like the detection of a silent peer, this
assumes that a status which arrives at all takes under 150 ms.

**Tests** `status_that_predates_a_new_replica_is_no_evidence_of_a_loss`, with and without replica tags.
