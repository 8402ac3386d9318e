# Revoking a node's own key lifts the revocations that it had signed

**Found by** a model tester, operator.

**Symptom** A coordinator revokes a client's key, and is restored from an earlier archive. Its peers return the revocation, as promised. The operator then rotates
the lost machine's TLS key and revokes it, as the runbook requires, and the client's key gets signatures again. The same happens to running members of a replicated store
when they revoke the key of a lost member that had made the revocation. Nothing is logged.

**Cause** `merge_counters` in `nestsig-tls/src/revocation_ledger.rs` voids the whole statement of a revoked key, and `record_settings` signs only the keys in the node's own file.
A revocation that a node knows only from a statement therefore lasts only as long as the statement's key.

**Fix** **Open.** A thief's statement must not outlast the revocation of its key, so the node cannot silently keep these. `certificate revoke` could read `config.revocations`, copy the
affected pins to `revoked_keys` and print them, or fail until the operator chooses. The reload should log each key that it accepts again.

**Tests** `test_key_rotation_after_restore_lifts_revocation` and `test_revoking_lost_member_lifts_its_revocations` are expected to fail.
