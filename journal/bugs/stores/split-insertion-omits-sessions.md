# A crash between the parts of an insertion removed sessions from the history

**Found by** a model tester.

**Symptom** After a leader's crash during a burst of large reservations, signed sessions were in no list, for good.

**Cause** The coordinator limited an insertion's entries, and Raft also split it at 512 KiB. The history's batch was in the last part.

**Fix** The store's contract names both limits of an atomic insertion, and the coordinator's queue obeys them, with room for the write intent and the history. Raft no longer orders the parts of a larger write.

**Rejected** Putting the batch first is one more convention about positions. Refusing larger writes would break erasures and the history's index, which need no atomicity.

**Cost** None: the parts were separate commits before, and can now overlap.

**Tests** `insertion_is_one_commit_with_its_intent_and_its_history`, `check_atomic_insertion` of the conformance suite, and `test_split_insertion_omits_sessions_from_list.py`.
