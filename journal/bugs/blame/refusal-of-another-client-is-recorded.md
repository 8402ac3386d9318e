# One request's refusal was recorded for another session

**Found by** a model tester, in the area of limits and guards.

**Scripts** `refusal_of_another_client_is_recorded`, `refusal_is_recorded_for_another_session`.

**Symptom** An allowed session that waited for a rate limit or an approver was recorded as `failed` with `refused`, because
another request had been refused meanwhile.

**Cause** The coordinator shared a verdict of any reason with all sessions of the tree, if the child had signed nothing since they
began.

**Fix** `coordinator/diagnoses.rs` keeps only verdicts that concern the child: timeouts, invalid data, and the failures of probes,
which carry no request. An undisclosed verdict of a signing round may be a refusal, so it is not shared. Guessing its reason from
its timing was rejected, since an approver can refuse late.

**Cost** While a leaf below a group with its own auditor is paused and pooled nonces remain, a session that gets no slot answers
`outcome_unknown` with that group instead of `failed`.

**Tests** `blame_sharing::refusal_of_one_request_is_not_recorded_for_another`.
