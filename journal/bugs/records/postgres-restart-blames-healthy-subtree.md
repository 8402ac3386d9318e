# A PostgreSQL restart destroyed reserved nonces

**Found by** a model tester (PostgreSQL).

**Scripts** `postgres_restart_blames_healthy_subtree`.

**Symptom** Sessions that waited for a slow signer were recorded as `nonce_lost`, naming a healthy group.

**Cause** A child returns bookmarks only when a link opens, so the coordinator reset every link to collect them.

**Fix** It opens a second link to each replica, and closes it at the hello. A new request record was rejected, because released
children and devices would not answer it.

**Cost** One more TLS handshake per replica and collection.

**Tests** `each_collection_waits_for_every_replica_and_closes_no_link_in_use`, and each script's scenario.
