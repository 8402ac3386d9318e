# A repeat returned a result that a lookup called erased

**Found by** a model tester (histories and records).

**Scripts:** interrupted_erasure_serves_result.

**Symptom.** After a crash during `EraseSession` of an incomplete counterparty session, a lookup answered `erased` and a repeat returned the partial signature, for good.
Without a fault, the same held between the erasure's two writes.

**Cause.** An erasure writes the completion's tombstone and then the session's. Lookups read both records, and repeats only the second.

**Fix.** Both use `RecordReader` in `coordinator/lookup.rs`. The first tombstone decides, and a call that finds it writes the second. It answers `erased` even if that write fails.
One batch for both keys would not help, since a batch is not atomic. In the reverse order, a crash would leave a complete signature that retention never deletes.

**Cost.** One more read for each repeat of an incomplete counterparty session, including the one that completes it. It was not timed.

**Tests.** `interrupted_erasure_hides_the_result_from_lookups_and_repeats` in the simulator, also with a full disk. The scenario checks that the bytes leave the store.
