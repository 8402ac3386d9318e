# Adding a replica lost its reservations

**Found by** a model tester (clients and nonces).

**Scripts** added_replica_loses_reservations

**Symptom** A coordinator that was not yet reloaded recorded the new replica's reservations as `lost`.

**Cause** Without the issuer's address it asked another replica, and believed it.

**Fix** A parent remembers the tags of the processes that it has met at each address. Coordinators publish their replicas' tags in their
statuses, and a wildcard for an address that has never answered. Another replica is asked only if it has replaced the issuer at its address,
or if no peer lists the tag or a wildcard. An added replica is asked for reservations last during its first 250 ms, while its tag spreads.
Rejected: comparing the lengths of the lists, which misses a replaced address, and requiring a history, which leaves reservations `unknown`
for good after a power failure.

**Cost** Six bytes per replica in a status, up to 640 entries. A coordinator of the previous release publishes no tags, and sends more
heartbeats beside a new one. A peer whose status has expired no longer protects a replica that only it listed.

**Tests** `coordinator_without_the_address_of_a_new_replica_finds_no_loss` and `restart_of_the_issuer_and_every_coordinator_is_a_loss`.
