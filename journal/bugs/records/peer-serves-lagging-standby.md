# A peer served a standby that lacked the last answer

**Found by** a model tester (PostgreSQL).

**Scripts** `peer_serves_lagging_standby`.

**Symptom** After a failover that lost 41 ms, one coordinator refused the new primary, and its peer signed the ID again.

**Cause** The answer preceded its bookmark by up to 100 ms, and a dead primary commits no position.

**Fix** With `failover_is_fenced`, the only setting that allows a lagging standby, an answer waits until its position is committed
and its bookmark is on its way to the children. [store-generations](../../store-generations.md) has the options.

**Cost** A second commit for each answer with that setting; [store-generations](../../store-generations.md) has the figures.

**Tests** `failover_directly_after_an_answer_stops_the_peer`, and each script's scenario.

A later test showed that this is incomplete: `answer_precedes_failover_bookmark` and `erasure_without_children_is_lost` lose an answer whose
queued bookmark reaches no child. Closing both needs the answer to wait for a round trip to a child.
