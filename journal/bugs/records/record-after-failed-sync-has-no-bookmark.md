# A record that a repeat confirmed had no bookmark

**Found by** a model tester (records and PostgreSQL).

**Scripts** `record_after_failed_sync_has_no_bookmark`, `repeat_issues_no_bookmark`.

**Symptom** A write failed but survived, and its repeat returned the signature. A copy without that record was accepted later.

**Cause** The adapter requested a bookmark only after a successful write.

**Fix** The gate requests one whenever an operation returns a value. Requesting one after failed writes instead would have missed
a record whose writer has died.

**Cost** Lookups that find records cause up to ten small commits per second.

**Tests** `record_that_only_a_read_has_returned_gets_a_bookmark_that_an_idle_peer_collects`, and each script's scenario.
