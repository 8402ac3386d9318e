# An answer left before its bookmark

**Found by** a model tester (stores).

**Scripts** `answer_precedes_failover_bookmark`.

**Symptom** With `failover_is_fenced`, a coordinator and the primary stopped within 10 ms of an answer. The other coordinator accepted
the lagging standby, and signed the ID for another message.

**Cause** The gate waited only until the bookmark was queued, and the link deferred it.

**Fix** A heartbeat with its own request ID follows each awaited bookmark on every link, and the answer waits for the first reply.
Requests take effect in order, so released children confirm too, which a new record type would have excluded. The next bookmark
does not wait for that reply. The operation fails after 1.5 s without one. If no replica has announced that it keeps bookmarks,
there is nothing to wait for.

**Cost** With `failover_is_fenced` only: a round trip to the nearest child per store operation. While no such child is reachable,
no record is returned, and a failed session answers `outcome_unknown` with its culprit. Two alternating 6 s runs at 4,000 sessions/s
with two signers signed every session. The median latency went from 8.7 and 9.3 ms to 9.5 and 11.3 ms, and the maximum was 47 ms.

**Tests** `result_that_a_failover_could_lose_is_withheld_until_a_child_holds_its_bookmark`,
`only_the_reply_to_its_query_confirms_a_bookmark`, and the script's scenario.
