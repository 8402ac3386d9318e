# A new nonce with a released nonce's ID got that nonce's withheld signature

**Found by** a model's review.

**Symptom** A parent releases reserved nonces while their signatures wait for the audit log, and reserves under the same attempt ID until a nonce ID recurs. The write fails.
A request with the new nonce then gets the old signature, under its own approval and audit line. No nonce signs twice.

**Cause** A task outlasts the release of its entry, and returned its payload to whichever entry had the ID. The IDs of one attempt family differ in 24 bits.

**Fix** A task writes only to an entry whose nonce is taken. No task can take the new nonce while the old task has the ID.

**Cost** None.

**Tests** `withheld_signature_of_a_released_nonce_does_not_replace_a_new_nonce_with_its_id`.
