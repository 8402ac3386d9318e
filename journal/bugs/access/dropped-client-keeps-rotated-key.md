# The bundle revokes a dropped client's first key, not its current one

**Found by** a model tester.

**Symptom** A client has rotated its TLS key since the ceremony. When the manifest drops it, the CA's owner reads "The bundle revokes the former TLS key".
Once the name is reused, the former owner signs again.

**Cause** `inherit_revocations` in `guided/exchange.rs` revokes the certificate of the previous bundle, which no rotation updates. The same holds for a dropped service, signer or group, and for `replaced-*.crt`.

**Fix** **Open.** Have `ca issue` keep each certificate, and revoke all unexpired ones of a dropped name. Until then, say in the output and the manual that later keys need `certificate revoke`.

**Tests** `test_dropped_client_keeps_rotated_key` is expected to fail.
