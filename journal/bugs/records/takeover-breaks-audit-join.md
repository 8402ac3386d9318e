# After a takeover, the audit logs do not join

**Found by** a model tester (area records).

**Scripts** `takeover_breaks_audit_join`.

**Symptom** A coordinator is killed after it has sent the attempt with a reserved nonce, and the repeat returns the signature. The signer's `signed` line
has an attempt ID that no line of a coordinator has, so the operator finds no client behind it.

**Cause** A signer logs the attempt that it signs, and not the [repeat of its reply](../reservations/killed-coordinator-loses-sent-attempts.md) to the successor's attempt.
The killed coordinator never logged its call, and the successor logged only the attempts that it had started.

**Fix** A run reads every earlier claim of its session, and adds that attempt to its call's `attempt_ids`. The first version logged the claim's field,
which holds only the ID's first half. The record's format is fixed, so the second half is now a hash of the first and of the nonce ID. For a claim of
release 8f30687 only the first 16 digits match. Sending the successor's attempt
under the earlier ID was rejected, since cancellations and traces could then no longer tell the two apart.

With the same cause, a takeover that waited for the earlier attempt traced only its own, and so named a top-level group for a late leaf. It now traces the earlier
attempt until no node delays that.

**Cost** None was measured. A repeat that only waits for a live peer also lists that peer's attempt.

**Tests** The scenario, and `takeover_names_the_leaf_that_delays_the_earlier_attempt_or_its_own`.
