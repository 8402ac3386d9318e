# `recorded_only` accepted the outcome of another request

**Found by** a model tester, area clients.

**Scripts** `recorded_only_accepts_other_request`.

**Symptom** With another `nonce_id` than the record's, a lookup printed `verified: true`. With another message than a failed
record's, it answers `failed`, where a repeat answers `conflict`.

**Cause** A lookup sends only the session ID. The client verifies the signature, which names no reservation, and an error has
nothing to verify.

**Fix** `GetSession` can carry the request, and the coordinator compares its digest with the record's, as for a repeat. An older
coordinator ignores the field and only reads. A flag in the signing request was rejected, because an older coordinator would ignore it
and sign. So was repeating the request after the lookup, which lets a dishonest coordinator start it.

The client names the key that its pins select, so a lookup still works after the tree's name has been reused. The counterparty's part
is dropped, since a lookup must not complete a record. The client also compares the result's nonce with that of the named
reservation, which was the first, partial fix, and which an older coordinator needs.

**Cost** A key derivation per lookup, and one `GetNonce` if it has a `nonce_id`. If that query fails, the lookup is `outcome_unknown`.
A coordinator of 8f30687 still returns a recorded error for any request.

**Tests** The scenario, and in the Python client `test_recorded_only_compares_the_reservation` and
`test_recorded_only_compares_the_request_of_an_erased_session`.
