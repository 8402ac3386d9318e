# A repeat after a lost nonce calls a valid signature invalid

**Found by** a model tester.

**Symptom** Two nonces of an idle channel are lost and replaced, and the third is lost too. `accept_local_commitment` gives
`ReconnectRequired`, and its repeat `InvalidSignature`, after which the node fails a healthy channel. `ceed05a4` gives `ReconnectRequired`
twice.

**Cause** `abandon_attempt` forgets the request's nonce. `take_nonce` then verifies the repeat against the replaced ones alone.

**Fix** `take_nonce` gives `InvalidSignature` only if the announced nonce is among those that it has tried, and otherwise
`ReconnectRequired`. It verifies a request before it takes a replaced nonce, even the only one.

**Rejected** Keeping the lost nonce as a candidate: a peer that replays its signature would reconnect without end.

**Cost** While no nonce is announced, an invalid signature is reported only after a reconnection.

**Test** `test_repeat_after_lost_nonce_blames_peer`
