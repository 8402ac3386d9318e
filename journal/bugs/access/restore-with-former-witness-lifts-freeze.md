# A restore from before a witness's replacement lifted a freeze

**Found by** a model tester (policies and freezes).

**Scripts** `restore_with_former_witness_lifts_freeze`.

**Symptom** A signer moved to another witness, and `freeze` succeeded. Restored to a disk from before the move, it signed at once.

**Cause** Only the current witnesses got the freeze and the version of the settings. The former one still served that name.

**Fix** A replica lists its current and former witnesses in `config.witnesses`. It gives each former one the new version of its settings, every
freeze, and the end of that freeze. It takes no freeze from them. `freeze` waits for each, and fails if one that has never saved the new settings does
not answer.

**Rejected** Sending only the version: a backup that is restored into a new directory is another replica to the witness. Requiring every former
witness for good: each one that was shut down in good order would fail the emergency stop.

**What remains** A former witness that has saved the new settings, but is down during a freeze, gets that when it returns, if the replica still runs.
Witnesses that were removed under ceed05a4 are not in the list.

**Cost** One more file. After replacing a witness that is already dead, the owner deletes its line, as the log and `freeze` say.

**Tests** The scenario, and `test_former_witness_follows_freeze.py`.
