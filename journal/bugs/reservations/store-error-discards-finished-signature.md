# A store error dropped a finished signature

**Found by** a model tester (claims).

**Scripts** store_error_discards_finished_signature

**Symptom** After one reset connection to PostgreSQL, the repeat recorded `nonce_lost` against a healthy signer.

**Cause** The task ended at the first failed write, with the only copy of the signature or verdict.

**Fix** `RetriedInsertion` repeats the write of an outcome or a reservation until the store answers, and that of a claim while its attempt
can still be sent. After two immediate retries the call gets the error, so that its client can fail over. Ordinary sessions do not need
this, since they can be signed again.

**Cost** The tasks stay in memory during an outage, within the budget for pending calls. The outcome is still lost if the coordinator stops,
or if it alone lacks the store for the attempt's whole timeout while a peer has a repeat.

**Tests** `store_fault_at_any_step_loses_no_outcome`.
