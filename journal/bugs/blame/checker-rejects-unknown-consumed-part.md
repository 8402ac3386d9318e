# The loser of a race names a healthy holder without replica tags as `unavailable`

**Found by** the simulator, in seed 9024 of commit 686ee2d.

**Scripts** None. It has not been tried with real processes.

**Symptom** Two sessions raced for one reserved nonce just after the cluster had started. A repeat of the loser with a timeout of 347 ms answered `outcome_unknown`, and named a
healthy signer as `unavailable`. Nothing was recorded.

**Cause** The winner had consumed the signer's part. No child of the tree had replica tags, and the coordinators had not yet exchanged their lists, so the missing part was
`unknown` rather than `lost`, as the manual states. The loser's run repeats its check until that changes or its time ends, and then answers `conflict`. A shorter repeat
names the holder that the run waits for.

**Fix** A session [sends its request without a check](../../binding-sign.md), and reads the consumption after each failed attempt. The seeded runs' excuse is gone.

**Cost** One store read per retry.

**Tests** `session_that_lost_a_race_for_an_untagged_holder_names_no_holder`.
