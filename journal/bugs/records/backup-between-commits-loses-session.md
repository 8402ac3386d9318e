# A backup between two commits that were confirmed together loses an answered session

**Found by** a model tester, operator.

**Symptom** A backup is one commit old, and no witness has restarted. Its recovery still treats it as a fork, and overwrites a session that was answered before the backup, which then answers `expired`.
`store recover --help` says that a witness knows the last 65,536 commits. At 1,000 sessions/s, an earlier tester lost 28 to 87 answered sessions in 3 of 24 restores.

**Cause** `record_confirmed` in `nestsig-chain/src/witness_state.rs` keeps only the fingerprints of checkpoints that a coordinator has sent as confirmed. If one round of replies confirms two
commits, the first is never sent. `finish_recovery` then finds no evidence, and invalidates every intent that no later insertion has acknowledged.

**Fix** **Open.** A proposal carries every link, so a witness can keep the fingerprint of each link up to the confirmed checkpoint, and test the origin's heads against those.

**Tests** `test_backup_between_commits_loses_session` is expected to fail.
