# A replica that was added beside a device lost its reservations

**Found by** a model tester (reservations).

**Scripts** `replica_added_beside_device_loses_reservations`.

**Symptom** A signer had a replica without replica tags. The link between two followers was cut, and one got a second replica and reserved a nonce there. A query on the other recorded it as `lost`.

**Cause** For a child with such a replica, a [silent peer](restart-beside-paused-peer-loses-reservations.md) counted as having kept its replicas, and a peer of 8f30687 as having no others.
The device's answer for a nonce that it never issued was then taken as final.

**Fix** The exception is removed. Without a current list from every peer, a loss needs an issuer whose tag this coordinator has met. The
[first second of a partition](added-replica-behind-partition-loses-reservations.md) remains, as for other replicas.

**Cost** While a peer is silent or runs 8f30687, the reservations that a device without replica tags has lost are `unknown`. They can still be released.

**Tests** The scenario.
