# An archive held a moved store, and the migration ignored the configured CA

**Found by** a model tester.

**Scripts** `archive_contains_moved_store`, `migration_ignores_configured_ca`.

**Symptom** The unencrypted `coordinator.tar` had every signature if the volume was below the node's directory. `store restore --config` wrote to a server that
the same configuration refuses.

**Cause** The archive omitted names, and not their targets. The restore took its CA only from an option.

**Fix** An archive omits the targets of the links that it omits, and every directory that has a store's files. The CA defaults to `store.ca_certificate`, and
the restore prints the coordinator's warnings about the connection.

**Cost** None known.

**Tests** The scenarios.
