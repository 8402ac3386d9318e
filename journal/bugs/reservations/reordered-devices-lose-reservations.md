# Reordering a device's replicas lost its reservations

**Found by** a model tester (clients).

**Scripts** reordered_devices_lose_reservations

**Symptom** One coordinator listed the replicas of a device without replica tags in another order than its peers. Its queries recorded 10 of 10 live
reservations as `lost`, and 20 of 20 sessions answered `nonce_lost`. So did a coordinator that lacked the address of such a holder.

**Cause** Without a tag, the parent asked only the replica at the recorded index, and took its answer for the holder's.

**Fix** A query or check asks every replica that may be the holder. One `live` answer names the holder, and the parent remembers it for the signing
request. `lost` needs that answer from all of them, and every peer coordinator must report the same untagged processes for that child.
Rejected: sending the signing request to all, since sealed failures do not say which one is the holder's.

The replicas of a group never had the bug: each keeps its own reservations, by address and not by index.

**Cost** A query or check per replica instead of one. A device's restart leaves its reservations `unknown` while a sibling is down, or while a peer
coordinator cannot reach it.

**Tests** The scenario, `coordinator_without_the_address_of_an_untagged_replica_finds_no_loss`, `untagged_holder_signs_while_its_sibling_is_down` and
`restart_without_a_successor_is_a_loss_once_the_coordinators_agree`.
