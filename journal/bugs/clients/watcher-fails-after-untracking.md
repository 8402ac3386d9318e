# The watcher kept failing on an untracked ID

**Found by** a model tester, area clients and reports.

**Scripts** `watcher_fails_after_untracking`.

**Symptom** After one malformed ID, every wait failed, also after `untrack_nonce`, and other losses were not reported.

**Cause** The ID stayed in the queue, and its error discarded the whole batch.

**Fix** Each result is recorded by itself. Losses are reported before errors, an error names its ID, and untracking removes
all that belongs to an ID. A rejected ID stays tracked, since `unauthorized` can end with the next reload.

**Cost** A rejected ID is queried every 200 ms until it is untracked.

**Tests** The scenario, and `rejected_id_hides_no_loss_and_is_forgotten_when_untracked`.
