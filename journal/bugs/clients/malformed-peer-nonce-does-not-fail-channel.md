# A peer's malformed nonce is reported as the node's mistake

**Found by** a model tester, area clients.

**Symptom** The nonce in a peer's `partial_signature_with_nonce` is no point. `accept_local_commitment` gives `InvalidCall`
(`InvalidRequestError`, `INVALID_ARGUMENT`) instead of `InvalidSignature`, so the node is not told to fail the channel. By reading, the
beignet adapter reconnects without end.

**Cause** `classify_error` recognizes only the reason `invalid_counterparty_partial_signature`, and the API rejects the nonce without a
reason.

**Fix** `ChannelSigner` parses the nonce of a request with a `counterparty_signature`, and returns `InvalidSignature` for an invalid one.

**Cost** Two point decompressions per commitment.

**Test** `test_malformed_peer_nonce_does_not_fail_channel`
