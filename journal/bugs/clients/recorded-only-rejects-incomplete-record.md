# A lookup called the correct reply for an incomplete session invalid

**Found by** a model tester (clients).

**Scripts** `recorded_only_rejects_incomplete_record`.

**Symptom** The lookup of a request with `counterparty_partial_signature` answered `outcome_unknown` after its whole timeout, at every repeat, while
the session was recorded without its completion.

**Cause** The client verified the reply as that of the signing call, which must have a `signature`. A lookup completes nothing.

**Fix** A lookup drops the counterparty's part, and returns the verified partial result. Rejected: `not_found`, from which a channel could conclude
that it never gave a partial signature.

**Cost** None.

**Tests** The scenario.
