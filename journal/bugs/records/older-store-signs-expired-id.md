# An older store signed an expired ID

**Found by** a model tester (durability).

**Scripts** `older_store_signs_expired_id`.

**Symptom** An ID answered `expired`, and was signed after the store had returned from a copy.

**Cause** No bookmark covered the horizon on which the answer depended.

**Fix** `expired` is a value like any other, so the gate covers it. A bookmark for every advance was rejected, as it would make an
idle store write twice as often. The cached horizon also ends with the store's generation.

**Cost** None beyond that of [bookmarks for reads](record-after-failed-sync-has-no-bookmark.md).

**Tests** `record_that_only_a_read_has_returned_gets_a_bookmark_that_an_idle_peer_collects`, and each script's scenario.
