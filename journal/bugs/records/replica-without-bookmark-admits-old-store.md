# A replica without the bookmark admits an older store

**Found by** a model, while fixing `restarted_replica_ends_bookmark_collection` (area records).

**Scripts** `replica_without_bookmark_admits_old_store`, `paused_replica_admits_old_store`.

**Symptom** A coordinator returns from an older disk snapshot while only replicas that missed the later bookmarks answer. It signs
a confirmed ID again.

**Cause** The collection of bookmarks waits 1 s for every replica, and then accepts any answer.

**Fix** A replica that has restarted may have missed bookmarks, so such replicas end the collection only as a majority, or if they
include all replicas of one child of each tree. The coordinator puts half of the recipient's replica ID, which changes at each start,
into the issuer field of a bookmark. So it recognizes a replica that has received one since its start, also a released one or a device.
The first version also distrusted replicas without any bookmark, which kept a first start waiting for children that it did not need.

A replica that was paused or cut off, and did not restart, still ends the collection (`paused_replica_admits_old_store`). No coordinator
can pass that scenario and survive the loss of either site. Let each child have one replica in site 1 and one in site 2, all with the bookmark of disk D.

| Execution | First | Then the coordinator starts on D, and reaches only site 1 | It must |
|---|---|---|---|
| Site loss | The coordinator stops, and site 2 is lost. | D is current. | sign |
| Rollback | Site 1 is cut off. The coordinator starts on D, and signs with site 2. D is restored, and the partition is reversed. | D is old. | refuse |

The disk and the replicas of site 1 are in the same state in both, and neither clocks nor a replica's record of its lost links differ. The start in the
second row's first step is the first row with the sites exchanged. So one of the two sites would have to be indispensable, and a quorum of any shape,
also a dynamic one, only chooses which. Requiring a majority or a whole child of running replicas too would make the scenario's own set-up fail. It would stop
every store failover that a site's loss causes, to guard against a rollback of two files between two opposite partitions.

**Cost** After a restart of all processes, a coordinator serves nothing while at least half of the replicas, including one of each child of some tree,
stay down. Removing their addresses and reloading ends that.

**Tests** `restarted_replicas_suffice_only_as_a_majority_or_as_a_whole_child`, and the first scenario. The second is expected to fail.
