# A removal beside a paused peer lost reservations

**Found by** a model tester (core).

**Scripts** `removal_beside_paused_peer_loses_reservations`.

**Symptom** A coordinator that listed the holder was paused for over 10 s. The others removed that address meanwhile, and recorded its live reservation as `lost`.

**Cause** A peer that fell silent before a removal was taken for one that had [stopped with its site](last-coordinator-never-finds-reservation-lost.md). The first fix for
[silent peers](restart-beside-paused-peer-loses-reservations.md) had the same mistake, since it counted an issuer that was met at a removed address.

**Fix** While the store counts a silent peer, only the addresses that a coordinator still has are evidence. The evidence that the peer has stopped is its removal from a
replicated store, or the end of its connection to PostgreSQL.

**Cost** After the loss of a site, the reservations of its removed replicas stay `unknown` until its member is removed too, and the log of cancellations gets no checkpoint.

**Tests** The scenario, and `last_coordinator_never_finds_reservation_lost` for a stopped peer.
