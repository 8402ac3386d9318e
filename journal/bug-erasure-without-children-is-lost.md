# A failover undid an erasure that no child knew of

**Found by** a model tester (stores).

**Scripts** `erasure_without_children_is_lost`.

**Symptom** With `failover_is_fenced`, a coordinator that was cut off from all children confirmed an erasure. After the failover, its
peer served the erased signature.

**Cause** The gate counted a bookmark as published although no link could carry it.

**Fix** None yet. The scenario is expected to fail.
