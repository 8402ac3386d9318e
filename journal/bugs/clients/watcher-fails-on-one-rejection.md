# One coordinator's rejection ended a watcher

**Found by** a model tester (clients).

**Scripts** `watcher_fails_on_one_rejection`.

**Symptom** While a permission was granted one coordinator at a time, `wait_for_losses` raised `unauthorized` for reservations that the others served.

**Cause** A query's rejection was reported at once, whereas a poll's needs all coordinators.

**Fix** It is reported after as many consecutive rejections as there are coordinators. Each repeat goes to the next available one.

**Cost** A real rejection is reported one query per coordinator later.

**Tests** The scenario, and `rejection_that_another_coordinator_does_not_share_is_not_reported`.
`rejected_id_hides_no_loss_and_is_forgotten_when_untracked` now has both of its coordinators reject.
