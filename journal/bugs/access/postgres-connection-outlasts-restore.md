# A connection to PostgreSQL outlasted any restore

**Found by** a model, in a review of the manual's caveats.

**Scripts** `postgres_connection_outlasts_pause`.

**Symptom** A coordinator that resumed from a snapshot kept writing to its TLS connections to PostgreSQL, and so [repeated their record
nonces](restored-machine-repeats-record-nonces.md), even if it had noticed the restore.

**Cause** The snapshot guard covered only the streams of `nestsig-tls`, and the database driver opens its own.

**Fix** The guard checks before each poll of such a connection, and drops it under the rule for the standard cipher suites. That applies wherever TLS
is required, since the network can otherwise replace the connection anyway.

**Cost** After a pause of over 5 s, the commits that were in progress have an unknown outcome, and the coordinator reconnects.

**Tests** The scenario, which pauses the coordinator.
