# Retries exhaust a sibling's rate limit, and name it

**Found by** a model tester.

**Symptom** During one signer's outage, answers name a healthy sibling.

**Cause** Rounds are ranked before their reports are opened.

**Open** No fix was tried.

**Test** `test_retries_blame_rate_limited_sibling`, an expected failure
