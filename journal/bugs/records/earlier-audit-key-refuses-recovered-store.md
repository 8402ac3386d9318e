# A store that was recovered with an earlier audit key was refused later

**Found by** a model tester (records).

**Scripts** `earlier_audit_key_refuses_recovered_store`.

**Symptom** `store recover` ran with a replaced audit key and without `bookmark_file`. When a long-absent replica returned, the intact store was refused.

**Cause** The command takes a bookmark's time only if its key authenticates it, and the reachable replicas had only bookmarks of the later key.

**Fix** It also accepts the tag under the branch's first key. A key that is neither the first nor the current one still authenticates none.

**Cost** None.

**Tests** The scenario.
