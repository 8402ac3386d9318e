# After a takeover, the audit logs do not join

**Found by** a model tester (area records).

**Scripts** `takeover_breaks_audit_join`.

**Symptom** A coordinator is killed after it has sent the attempt with a reserved nonce, and the repeat returns the signature. The signer's `signed` line
has an attempt ID that no line of a coordinator has, so the operator finds no client behind it.

**Cause** A signer logs the attempt that it signs, and not the [repeat of its reply](bug-killed-coordinator-loses-sent-attempts.md) to the successor's attempt.
The killed coordinator never logged its call, and the successor logged only the attempts that it had started.

**Fix** A run reads every earlier claim of its session, and adds that attempt to its call's `attempt_ids`. The first version logged the claim's field,
which holds only the ID's first half. The record's format is fixed, so the second half is now a hash of the first and of the nonce ID. For a claim of
release 8f30687 only the first 16 digits match. Sending the successor's attempt
under the earlier ID was rejected, since cancellations and traces could then no longer tell the two apart.

**Cost** None was measured. A repeat that only waits for a live peer also lists that peer's attempt.

**Tests** The scenario.
