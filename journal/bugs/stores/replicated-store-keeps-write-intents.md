# A replicated store never deleted a write intent

**Found by** the conformance check of required links, which deletes an intent.

**Symptom** Intents grew with every insertion, and each coordinator read them again every 10 s.

**Cause** Raft refused to delete a key that the horizon does not cover, since a snapshot would not convey that. The coordinator's tests use a store without this rule, and a failed deletion is silent.

**Fix** An expiry may delete intents, and a snapshot's receiver deletes those that the snapshot lacks.

**Tests** `check_required_links` and `snapshot_conveys_the_deletion_of_a_write_intent`.
