# A failed reload revoked a CA for too long

**Found by** a model tester (the fixes to reloads, audit logs and the runbook).

**Scripts** `failed_reload_keeps_ca_revoked`.

**Symptom** After the right `ca.crt` was back and loaded, the signer still rejected every peer.

**Cause** A removed CA was stored among the revoked keys, which outlast each load of the TLS files.

**Fix** The root is removed instead, and the next load of the files decides. If the failed reload named another CA file, the
removal lasts until a reload succeeds: otherwise a renewed certificate would restore the old CAs.

**Cost** While a root is removed, each new connection verifies its chain twice.

**Tests** `revocation::removed_ca_returns_only_if_the_file_that_lacked_it_is_loaded_again`, and the scenario.
