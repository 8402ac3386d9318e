# A failed `Reestablish` deletes the report of a lost nonce

**Found by** a model tester, area clients.

**Symptom** After a loss, `Reestablish` answers `UNAVAILABLE` because the coordinator is down, and replaces nothing. No later
`WatchLostNonces` stream has the channel until the service restarts. A node that repeats the call is not affected.

**Cause** The service removes the report before the call, so that a loss during the call stays reported. It does not put it back after an
error or a cancellation, and the watcher reports each loss once.

**Fix** A successful call removes the report if that preceded the call.

**Test** `test_failed_reestablish_hides_lost_nonce`
