# A replica that was added behind a partition lost its reservations

**Found by** a model tester (core).

**Scripts** `added_replica_behind_partition_loses_reservations`.

**Symptom** The link between two followers was cut, and both still reached the leader. One got a new replica's address and reserved a nonce there. A query on the other recorded it as `lost`.

**Cause** A peer's list of replicas counted although it was older than the reservation, and no longer counted at all after 10 s.

**Fix** The one for [silent peers](restart-beside-paused-peer-loses-reservations.md). It takes 1 s to notice the silence, so the reload, the reservation and the query
can still all fall into the first second of a partition. A shorter time would make every stall of a peer answer `unknown`.

**Cost** See there.

**Tests** The scenario.
