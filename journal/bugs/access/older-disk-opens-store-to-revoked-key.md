# An older disk opened a replicated store to a revoked key

**Symptom** A member that restarted with its earlier configuration answered a coordinator's key that it had revoked, until it reached a peer.

**Cause** Its port opened before any link had returned its revocations.

**Fix** It [waits for a quorum of store witnesses](../../revocations.md#the-replicated-stores-port).

**Tests** `test_isolated_older_disk_opens_store_to_revoked_key`.
