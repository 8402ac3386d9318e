# Retention fell ever further behind channel updates

**Found by** a model tester.

**Symptom** With `retention_s = 20`, the oldest ended record was 22 minutes old after 25.

**Cause** The pause between sweeps was 20 times the time of the pages that deleted little, summed over concurrent pages. A page of consumptions deletes nothing itself, so each pause grew with the backlog of the previous one.

**Fix** The pause follows the sweep's elapsed time, in the proportion of the keys that remain, and is at most a tenth of `retention_s`. A fixed limit of a minute would have let a store with many random IDs sweep continuously. `nestsig_store_swept_horizon_seconds` shows the lag.

**Test** `test_retention_falls_behind_channel_updates`, `backlog_of_pairs_does_not_prolong_the_pause`
