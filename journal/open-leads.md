# Leads that nobody has reproduced or refuted

Model testers noted these while reading or loading the fixes since `8f30687`. None has a test.

| Area | Lead |
|---|---|
| Bookmarks | With `failover_is_fenced`, any failed write of a position, even one reset connection, may release an answer without a bookmark (`cover_results`). |
| Bookmarks | A child confirms a bookmark from memory, and writes its file later without a sync. A store without an identity may trust a damaged `config.bookmarks`. |
| Bookmarks | Collection over slow links may exceed its limit of 1.5 s. A damaged block with the latest position may block the whole store. |
| Recovery | After a partial snapshot, `store recover` replays the log before it applies the horizon, and may store a second value for an expired key. |
| Backups | A nearly full disk with more table files than half of `RLIMIT_NOFILE` may fail a backup. One attempt did not show it. |
| Upgrades | An old coordinator that was paused for over 10 s may misread new nonce records. |
| Runbook | A second "A full disk" may link a stale store. |
| Reloads | A failed reload that removes a tree may make its records `unauthorized`. |
| Overload | Sessions with reserved nonces may starve ordinary ones at a rate limit: 3 of 24 were signed in one run, against 18 with `8f30687`. |
| Overload | In one run, 27 of 480 sessions were rejected up to 9 s after an approver's stall had ended. |
| Blame | A stalled attempt with a reserved nonce names only the top-level child. After a coordinator's crash, repeats named nobody for 8 s in one run. |
| Promise 5 | Only a group sends a `stale` notice with a new epoch. |
