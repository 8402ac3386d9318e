# An outage of the store lost a live reservation

**Found by** a model tester (reserved nonces).

**Scripts** store_outage_loses_reservations

**Symptom** Only one coordinator listed the holder. PostgreSQL was unreachable for 13 s, and the other coordinator regained it first. Its query recorded `lost`.

**Cause** A status expires after 10 s, and its sender then counted as stopped, together with the replicas that only it had.

**Fix** A coordinator keeps the tags of an expired status until a current one has them. They leave a reservation `unknown` unless that issuer has answered
at an address that it still had when that status arrived. Counting every removed address failed the scenario, and counting none failed
`last_coordinator_never_finds_reservation_lost`. Rejected: ageing statuses only while the store is reachable, which misses a peer that is cut off alone. Also rejected: keeping the whole status,
since a peer that has stopped for good would then hide every later restart.

**Cost** If only a stopped coordinator had the holder's address, its peers answer `unknown` until they restart. Not covered: a holder without replica tags, a tag that
a truncated status omitted, and a coordinator that starts or removes the address while the only peer with the address is cut off.
[A later fix](restart-beside-paused-peer-loses-reservations.md) covers most of these while the store still counts that peer.

**Tests** The scenario, and `expired_status_hides_no_holder_and_no_restart`.
