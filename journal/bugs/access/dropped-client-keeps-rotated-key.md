# The bundle revokes a dropped client's first key, not its current one

**Found by** a model tester.

**Symptom** A client has rotated its TLS key since the ceremony. When the manifest drops it, the CA's owner reads "The bundle revokes the former TLS key".
Once the name is reused, the former owner signs again.

**Cause** `inherit_revocations` in `guided/exchange.rs` revokes the certificate of the previous bundle, which no rotation updates. The same holds for a dropped service, signer or group, and for `replaced-*.crt`.

**Fix** `ca issue` keeps each certificate in the CA's directory, as `issued.NAME.PIN.crt`, and the bundle revokes all of a dropped name's keys there. The output and the
manual say which keys that covers.

**Rejected** Reading the key from the dropped directory, since its owner need not cooperate.

**What remains** Keys that ceed05a4 or another CA certified need `certificate revoke`. So do the later keys of a dropped replica or witness, because
the CA cannot tell a name's replicas apart.

**Cost** One file for each key. With a read-only CA directory, `ca issue` warns instead.

**Tests** `test_dropped_client_keeps_rotated_key`.
