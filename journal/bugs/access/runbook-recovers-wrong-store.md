# "A lost store" restored one directory and accepted another

**Found by** a model tester (operator's tools).

**Scripts** `runbook_recovers_wrong_store`.

**Symptom** After the store had been moved, the block succeeded with an older copy in service.

**Cause** It restored into `coordinator/store`, while `store recover` follows the configuration.

**Fix** [A move](runbook-deletes-live-store.md) keeps that path. The block first checks that the configuration names it, and
stops at any error. A `--config` option for `store restore` would have been a new feature.

**Cost** With another directory, the operator must adapt the block.

**Tests** The scenario, and `runbook::operator_replaces_a_lost_store`.
