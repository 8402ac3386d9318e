# A device without an Announcement lost reservations

**Found by** a model tester (reservations).

**Scripts** `device_without_announcement_loses_reservations`.

**Symptom** One coordinator replaced such a device's address by that of another replica. Its query recorded `lost`, although its peers still listed the running holder.

**Cause** Every process without an Announcement had the ID zero, so two lists of equal length looked alike to the coordinators.

**Fix** The device's latest epoch serves as its ID. It is random, changes at every start, and reaches every parent in a Hello or Notice.

**Cost** After such a device changes its epoch, its lost reservations are `unknown` until every coordinator has the new one, as for any other device.

**Tests** The scenario.
