# A consumed reservation was unreadable after its tree's removal

**Found by** a model tester (clients).

**Scripts** `removed_tree_hides_consumed_reservation`.

**Symptom** `GetNonce` and `ReleaseNonce` answered `invalid_request` instead of `consumed`, so `--recorded-only` for its session answered
`outcome_unknown`.

**Cause** A reservation that has signed is stored without its funding key, and the answer failed if no configured tree could derive that key.

**Fix** The state is answered with an empty `funding_key`, which clients with pins already returned for a removed tree. The first idea, to derive the
key from the record's `tree_key`, fails: it also depends on the children's keys. Storing it would not help existing records.

**Cost** None.

**Tests** The scenario.
