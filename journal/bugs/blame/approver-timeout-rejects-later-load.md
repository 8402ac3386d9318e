# One approver timeout rejects later load

**Found by** a model tester (area blame).

**Scripts** `approver_timeout_rejects_later_load`.

**Symptom** An approver that takes 200 ms and has no queue is paused for 0.7 s, during one session. When 100 sessions/s resume 5 s later, 28 to 36% of them are
not signed. Under a steady 60/s, rejections lasted for over 4 s after a pause of 3 s.

**Cause** Every timeout counted as evidence of a queue. One set the concurrency limit to 1 for 10 s, and answers that take over a third of the timeout raised it slowly.

**Fix** A timeout shows a queue only if the approver answered another call in the second half of it. Any other limit grows by one per answer, and ends as soon as no
request waits for it. Ignoring the timeout of a lone call was rejected, since two delayed sessions would bring the bug back.

**Cost** An approver that answers nothing of a burst in time gets the next burst without a limit.

**Tests** The scenario, and `limit_outlasts_its_backlog_only_if_the_service_was_answering`.
