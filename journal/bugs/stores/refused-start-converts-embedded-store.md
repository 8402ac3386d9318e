# A refused start converted an embedded store

**Found by** a model tester, operator.

**Scripts**: `refused_start_converts_embedded_store`.

**Symptom**: After a start with `kind = "replicated"` was refused, the embedded configuration no longer started.

**Cause**: The member added its column family before it checked the directory. So did `store recover`.

**Fix**: Both inspect the directory read-only first.

**Cost**: None. A directory that an earlier release converted still needs `store init`, or a backup and a restore.

**Tests**: `refused_start_or_recovery_leaves_an_embedded_store_unchanged`.
