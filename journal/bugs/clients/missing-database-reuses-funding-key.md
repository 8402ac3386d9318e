# A missing channel database repeated funding keys

**Found by** a model tester.

**Symptom** After a start without the volume, `open` returned the key and the ID of an open channel.

**Cause** The counter of key indexes existed only in the file, which is created if absent.

**Fix** A database claims the first index of its range in the record store, by a released reservation whose ID never expires. An empty database that finds the
claim opens no channel. An older one claims its range at its first `reestablish` or `open`. A log or a watermark without its file is refused at the start.

**Rejected** A flag for the first start breaks every program that follows the manual, and protects none that leaves it set. An erasure as the claim cannot tell
its own repeat from another's. A listing of reservations is empty after a signer's restart.

**Cost** Three calls in a database's first `open`. After an accepted loss, the record store closes the claim's ID, so a range that has no claim by then gets
none unless `id_prefix` starts with the recovery's prefix.

**Tests** `empty_storage_opens_no_channel_in_the_range_of_another`, `test_missing_database_reuses_funding_key`
