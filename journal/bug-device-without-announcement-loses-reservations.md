# A device without an Announcement loses reservations

**Found by** a model tester (reservations).

**Scripts** `device_without_announcement_loses_reservations`.

**Symptom** One coordinator replaces such a device's address by that of another replica. Its query records `lost`, although its peers still list the running holder.

**Cause** Every process without an Announcement has the ID zero, so two lists of equal length look alike to the coordinators.

**Fix** Open, and not attempted. It remains of [asking all replicas of a device](bug-reordered-devices-lose-reservations.md). The epoch in the device's Hello might identify it.

**Tests** The scenario, which is expected to fail.
