# The loser of a race names a healthy holder without replica tags as `unavailable`

**Found by** the simulator, in seed 9024 of commit 686ee2d.

**Scripts** None. It has not been tried with real processes.

**Symptom** Two sessions raced for one reserved nonce just after the cluster had started. A repeat of the loser with a timeout of 347 ms answered `outcome_unknown`, and named a
healthy signer as `unavailable`. Nothing was recorded.

**Cause** The winner had consumed the signer's part. No child of the tree had replica tags, and the coordinators had not yet exchanged their lists, so the missing part was
`unknown` rather than `lost`, as the manual states. The loser's run repeats its check until that changes or its time ends, and then answers `conflict`. A shorter repeat
names the holder that the run waits for.

**Fix** Open. Seeded runs excuse an unrecorded `unavailable` for a child without capabilities if another session has consumed the nonce, there are several coordinators,
and they started, or one was faulty, during the session or the 1.25 s before it. Reading the consumption after each failed check would answer `conflict` earlier, but adds a
store read to every retry of every session during a witness's outage.

**Cost** None.

**Tests** `session_that_lost_a_race_for_an_untagged_holder_names_no_holder` is expected to fail.
