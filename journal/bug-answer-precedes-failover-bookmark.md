# An answer left before its bookmark

**Found by** a model tester (stores).

**Scripts** `answer_precedes_failover_bookmark`.

**Symptom** With `failover_is_fenced`, a coordinator and the primary stopped within 10 ms of an answer. The other coordinator accepted
the lagging standby, and signed the ID for another message.

**Cause** The gate waited only until the bookmark was queued, and the link deferred it.

**Fix** None yet. The scenario is expected to fail.
