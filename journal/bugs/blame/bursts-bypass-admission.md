# Bursts of erasures, releases and queries bypass admission

**Found by** a model tester.

**Symptom** One client's burst leaves up to 44% of another's sessions unsigned. A fifth of 80,000 queries answer `unknown`, although every holder answers.

**Cause** Those calls do not wait in their client's flow.

**Open** No fix was tried.

**Test** `test_erasure_burst_starves_other_client`, `test_release_burst_starves_other_client`, `test_query_burst_answers_unknown`. Each is an expected failure.
