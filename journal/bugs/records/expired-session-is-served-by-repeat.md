# A repeat returned a result that a lookup called expired

**Found by** a model tester (PostgreSQL and records).

**Scripts:** expired_session_is_served_by_repeat.

**Symptom.** Between the horizon and its sweep, a lookup of an incomplete counterparty session answered `expired`, and a later repeat returned the partial signature.

**Cause.** The same two read paths as in the [interrupted erasure](interrupted-erasure-serves-result.md): only the lookup saw that the absent completion had expired.

**Fix.** Lookups, repeats and erasures all answer `expired` from then on. The tester proposed to treat an expired completion as absent. That was rejected: a repeat that tries to complete the
session would still get `expired` before a later result, and a sweep between the two reads could revive a half-erased session.

**Cost.** Such a session stops answering at the horizon, and not at the sweep.

**Tests.** The scenario. The simulator has no retention.
