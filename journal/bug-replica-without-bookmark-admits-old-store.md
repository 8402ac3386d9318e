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

A replica that was paused or cut off, and did not restart, still ends the collection (`paused_replica_admits_old_store`). With
two sites, the older copy then sees exactly what an intact store sees after the loss of the other site. Only stopping can tell them apart:
either no coordinator starts while one replica of each child is down, or a running one stops answering at the loss of a chosen site.
Both turn one ordinary fault into an outage, to guard against a rollback of two files between two opposite partitions.

**Cost** After a restart of all processes, a coordinator serves nothing while at least half of the replicas, including one of each child of some tree,
stay down. Removing their addresses and reloading ends that.

**Tests** `restarted_replicas_suffice_only_as_a_majority_or_as_a_whole_child`, and the first scenario. The second is expected to fail.
