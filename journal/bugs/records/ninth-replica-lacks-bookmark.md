# The ninth replica lacks the bookmark

**Found by** a model tester (records). It was a regression of [the wait for a bookmark](../../store-answer-after-bookmark.md).

**Scripts** `ninth_replica_lacks_bookmark`.

**Symptom** A site with a coordinator, the primary and eight replicas fails 50 ms after an answer. The other site accepts its lagging standby,
and signs the ID for another message, although its replicas' links were healthy.

**Cause** To save frames, only the eight fastest replicas got a bookmark at once, and the others after 100 ms. The fastest ones share the coordinator's site.

**Fix** Every connected replica is sent each bookmark before the answer. One that is still in transit can be lost with the site.

**Cost** Up to 500 frames a second on every link instead of on eight. It was not timed alone.

**Tests** The scenario, and `bookmark_goes_to_every_connected_replica_at_once`.
