# A signer's blocked audit log raised no alert

**Found by** a model tester (operator's tools).

**Scripts** `blocked_signer_audit_log_raises_no_alert`.

**Symptom** The signer signed nothing, while `nestsig_audit_log_failing` was 0.

**Cause** Only the coordinator's wrapper reported a write that does not end.

**Fix** The log itself derives the metric from the start of the write in progress, for both roles.

**Cost** None.

**Tests** The scenario.
