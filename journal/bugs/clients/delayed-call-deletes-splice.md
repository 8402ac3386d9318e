# A delayed call deleted the signature of a later splice

**Found by** a model tester.

**Symptom** A `Reestablish` that had timed out arrived after its repeat and a splice, and deleted that splice's only commitment. A late `ReserveSpendNonce` made
the peer's valid signature look invalid. A repeated `Splice` left a funding that the node did not know, and every later commitment failed.

**Cause** Calls carry no order, and each took the caller's list or its own arrival as proof that earlier state was obsolete.

**Fix** A list drops only the fundings before its last entry, which its sender must have seen. A later one becomes optional, and goes once a commitment omits it
or, if its input is unsigned, once another negotiation starts. `reserve_spend_nonce` and `splice` return their unused result again. A replaced nonce stays a
candidate, and the peer's signature selects one.

**Rejected** Fencing calls by the age of their connection refuses a node with a connection pool for good. Reviving a funding whenever a call names it lets a
late call block commitments.

**Cost** An aborted splice keeps its reservations and its signature until the channel's next commitment or splice.

**Tests** `delayed_calls_do_not_affect_a_later_splice`, `signature_for_a_nonce_that_a_delayed_call_has_replaced_is_not_invalid`,
`test_delayed_reestablish_deletes_splice_signature`, `test_delayed_spend_nonce_fails_healthy_channel`, `test_repeated_splice_blocks_commitments`
