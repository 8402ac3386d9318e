# A revocation makes a dropped fee bump required again

**Found by** a model tester.

**Symptom** A splice locks while its later fee bump has a signature for the next commitment, after a crash or another funding's lost nonce.
The peer sends that commitment again for the splice alone. `revoke` then returns nonces for both, and the commitment after it is an
`InvalidCall` until the node repeats `retain_fundings` or reconnects. `ceed05a4` accepts it.

**Cause** `revoke_before` keeps each funding that has any signature for the number, and clears `is_omitted`.

**Fix** `start_commitment` marks the fundings that the requests for the next number exclude. The revocation drops them, unless
`reestablish` lists them.

**Rejected** Dropping each omitted funding at the revocation: a delayed `retain_fundings` would delete a signature that the node needs.

**Cost** One optional field of the record. A `retain_fundings` between the last `accept_local_commitment` and its `revoke` still looks like
a delayed one, so the node must call it after `revoke`.

**Test** `test_revoke_restores_dropped_fee_bump`
