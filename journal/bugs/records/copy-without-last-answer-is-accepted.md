# A copy without the last answers is accepted

**Found by** a model, while fixing `record_after_failed_sync_has_no_bookmark` (area records).

**Scripts** `copy_without_last_answer_is_accepted`.

**Symptom** A coordinator crashes directly after an answer, and restarts on a copy from directly before it. The confirmed ID gets
a second signature, for another message.

**Cause** On an embedded or replicated store an answer does not wait for its bookmark, which follows within 100 ms. Only the
embedded store was run.

**Fix** On every store, an answer [waits for its bookmark](../../store-answer-after-bookmark.md).

**Cost** See that entry.

**Tests** `result_is_withheld_until_a_child_holds_its_bookmark`, and the script's scenario.
