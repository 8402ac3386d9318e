# A coordinator forgot its peers

**Found by** a model tester, in the area of PostgreSQL.

**Scripts** `peer_status_expiry_blames_healthy_child`.

**Symptom** After 10 s without a peer's status, a coordinator that had lost a link recorded the healthy child as silent.

**Cause** It concluded that it was alone once all statuses had expired.

A peer that was cut off just after its start had sent no status at all.

**Fix** A coordinator that has known a peer needs a peer's agreement until it restarts. A longer lifetime was rejected, since it
only moves the limit. Before it serves, a coordinator listens, takes an advisory lock, looks for the locks of others and notifies them,
so any two that are connected at one time know each other.

A peer that has had no connection since this coordinator started is indistinguishable from a removed one. A stored list was rejected: coordinators
have no identity that survives a restart, and a stored flag would stop a remaining single one from ever recording a silence.

**Cost** After all its peers are removed, a coordinator names a silent top-level child as `late` instead of recording it, until it
restarts. So does one that starts within 10 s of the loss of its predecessor's host. A coordinator does not start without its status connection.

**Tests** Both variants of the scenario, `stores_that_have_joined_count_each_other_without_a_status`, and the unit test in `postgres/notifications.rs`.
