# A full quota was recorded as a failure

**Found by** a model tester, in the area of links.

**Scripts** `full_quota_below_own_auditor_is_recorded`.

**Symptom** Below a group with its own auditor, a slow signer with a small quota got about 665 sessions recorded as `undisclosed`.

**Cause** A full quota was sent as a verdict, which the coordinator corrected only if it could open the report.

**Fix** It is sent as retryable, unless the request may concern a reserved nonce; such a failure is never shared. A group reclaims
an oversized pool after any reported failure, since the flag no longer tells. Judging an undisclosed verdict by its promptness was
rejected, because load delays reports.

**Cost** An older signer or device below such a group keeps the bug.

**Tests** `full_quota_is_retryable_only_for_a_pooled_nonce` for the signer.
