# With only devices, an answer waits for no bookmark

**Found by** a model, while fixing the related bug (area records).

**Scripts** `devices_alone_confirm_failover_answer`.

**Symptom** With `failover_is_fenced`, a coordinator has reached only devices without bookmarks since its start, while another child,
which keeps them, is down. After a failover, a coordinator without its `bookmark_file` accepts the lagging standby, and signs a
confirmed ID for another message.

**Cause** An answer waits for a confirmation only after a replica has announced to this process that it keeps bookmarks.

**Fix** Open. It remains of [the wait for a bookmark](bug-answer-precedes-failover-bookmark.md). Always waiting would stop a deployment
that has only such devices.

**Tests** `tests/scenarios/records/test_devices_alone_confirm_failover_answer.py` is expected to fail.
