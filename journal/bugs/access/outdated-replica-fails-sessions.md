# One rolled-back replica failed nearly all sessions

**Found by** a model tester (policies and freezes; nonces; recorded histories).

**Scripts** `outdated_replica_fails_sessions_of_siblings`, `outdated_replica_below_group_fails_sessions`.

**Symptom** Beside healthy siblings, 87 to 97% of the sessions were recorded as `failed`, with the reason `refused`.

**Cause** An outdated replica acted like a frozen one: it kept filling its parents' pools, and gave each request the final `refused`.

**Fix** It withdraws its pooled nonces, issues none, is not ready, and answers `unavailable` before it consults its enrollments, which may be old too.
A freeze still answers `refused`.

**Rejected** The same for `frozen = true` in one replica's policy. That is an owner's decision, and the manual says that it refuses.

**Cost** If every replica is outdated, a session is repeated until its deadline, and answers `outcome_unknown` instead of `failed`.

**Tests** The scenarios, and `freezes::outdated_replica_leaves_every_request_to_its_siblings_until_it_is_frozen_or_resumed` in `nestsig-node`.
