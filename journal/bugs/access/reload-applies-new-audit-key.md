# SIGHUP applied a new audit key

**Found by** a model tester (reloads).

**Scripts** `reload_applies_new_audit_key`.

**Symptom** Failures were recorded as `undisclosed`, although the log deferred the key to a restart.

**Cause** Each reload read the key file again.

**Fix** The coordinator keeps the key from its start, and also warns about a changed path.

**Cost** None.

**Tests** `failed_reloads::new_audit_key_waits_for_a_restart`.
