# `recorded_only` accepted the outcome of another request

**Found by** a model tester, area clients.

**Scripts** `recorded_only_accepts_other_request`.

**Symptom** With another `nonce_id` than the record's, a lookup printed `verified: true`. With another message than a failed
record's, it answers `failed`, where a repeat answers `conflict`.

**Cause** A lookup sends only the session ID. The client verifies the signature, which names no reservation, and an error has
nothing to verify.

**Fix** Partial. The client now compares the result's nonce with that of the named reservation, and answers `conflict` if
they differ. The failed record is still open: only the coordinator has the request's digest, so it needs a new call that
carries the request. A flag in the signing request was rejected, because an older coordinator would ignore it and sign. So
was repeating the request after the lookup, which lets a dishonest coordinator start it. `failed` is still true of the ID: it
is never signed.

**Cost** One `GetNonce` per lookup with a `nonce_id`. If that query fails, the lookup is `outcome_unknown`.

**Tests** `test_recorded_only_compares_the_reservation` in the Python client. The scenario is still expected to fail.
