# A coordinator forgot its peers

**Found by** a model tester, in the area of PostgreSQL.

**Scripts** `peer_status_expiry_blames_healthy_child`.

**Symptom** After 10 s without a peer's status, a coordinator that had lost a link recorded the healthy child as silent.

**Cause** It concluded that it was alone once all statuses had expired.

**Fix** A coordinator that has heard a peer needs a peer's agreement until it restarts. A longer lifetime was rejected, since it
only moves the limit. One case remains: a coordinator that has never heard a peer cannot know that it has one. That needs a stored
or configured list of coordinators.

**Cost** After all its peers are removed, a coordinator names a silent top-level child as `late` instead of recording it, until it
restarts.

**Tests** The unit test in `postgres/notifications.rs`.
