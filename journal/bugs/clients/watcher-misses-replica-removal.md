# The watcher trusted one coordinator's epoch

**Found by** a model tester, area clients and nonces.

**Scripts** `watcher_misses_replica_removal`, `watcher_misses_loss_behind_isolated_coordinator`.

**Symptom** Losses stayed unreported if the first coordinator was cut off from the signer, or was reloaded before the others.

**Cause** An epoch is one coordinator's view, but the watcher polled only the first, and spread its queries over all.

**Fix** The watcher polls every coordinator, each with its own known epoch, and any change enqueues all reservations, also
those whose query is in progress. That alone is not enough: calls change their coordinator only every 128, so a single
reservation would keep going to the isolated one. Each reservation therefore has its own turn, which advances after an answer
without a state. Sending the queries to the polled coordinator was rejected, since it fixes only the reload.

**Cost** One poll per second and coordinator. A restart changes each coordinator's epoch, so a reservation is queried up to
once per coordinator; changes that arrive while it is still enqueued add nothing.

**Tests** Both scenarios, `call_for_one_coordinator_never_goes_to_another`,
`inconclusive_query_moves_to_the_next_coordinator` and `answer_from_before_an_epoch_change_does_not_count`.
