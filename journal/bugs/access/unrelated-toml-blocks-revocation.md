# An unrelated file blocked a revocation

**Found by** a model tester (the fixes to reloads, audit logs and the runbook).

**Scripts** `unrelated_toml_blocks_revocation`.

**Symptom** With an invalid `*.toml` in the directory, `certificate revoke` changed nothing.

**Cause** The command edited all files or none, and an unreadable file may be a configuration.

**Fix** It edits the readable files, then fails and names the others. Skipping them silently was rejected, since status 0 must
mean that every node has the revocation.

**Cost** A failed command can have added revocations.

**Tests** The scenario, and `certificates::revocation_reaches_every_configuration_and_covers_every_node_of_a_bundle`, which
expected no change.
