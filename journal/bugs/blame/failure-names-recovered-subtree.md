# A failure named a subtree that had recovered

**Found by** a model tester, in the area of client histories.

**Scripts** `failure_names_recovered_subtree`.

**Symptom** `b` was down for all of a 10 s session and `a` for its first 1.5 s. The record named `a`.

**Cause** Any timeout since the call began counted, and the earliest won. Only the first child without nonces was probed.

**Fix** Consecutive verdicts form an outage, which ends with the child's next delivery. An outage counts if the call still waits
for that child or lacked it for half of its time, and the longest wins. Every child without nonces is probed. My first version
recorded only outages that still held; that broke `leaf_that_returns_too_late_is_still_the_culprit`.

**Cost** A session that lacked a recovered child for less than half of its time, and then was late, is no longer recorded.

**Tests** `blame_sharing::recovered_subtree_is_not_recorded_for_a_session_that_lacks_another`.
