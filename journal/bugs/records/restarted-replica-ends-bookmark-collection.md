# One replica per child ended the collection

**Found by** a model tester (durability).

**Scripts** `restarted_replica_ends_bookmark_collection`.

**Symptom** After a site's restart, an older store signed a confirmed ID before the distant replicas had connected.

**Cause** The collection counted children, and the replica that answered first had lost its bookmarks.

**Fix** It counts replicas, also in `store recover`. A disconnected one is skipped only if another still holds this coordinator's
last bookmark, which keeps a dead replica from delaying each failover.

**Cost** With a replica down, start-up takes 1 s and `store recover` 10 s.

**Tests** `each_collection_waits_for_every_replica_and_closes_no_link_in_use` and
`disconnected_replica_is_awaited_unless_another_still_holds_the_last_bookmark`, and each script's scenario.
