# A failover undid an erasure that no child knew of

**Found by** a model tester (stores).

**Scripts** `erasure_without_children_is_lost`.

**Symptom** With `failover_is_fenced`, a coordinator that was cut off from all children confirmed an erasure. After the failover, its
peer served the erased signature.

**Cause** The gate counted a bookmark as published although no link could carry it.

**Fix** The answer [waits until a child has confirmed its bookmark](answer-precedes-failover-bookmark.md). Sending the bookmark
at once would not have sufficed.

**Cost** Such a coordinator confirms no erasure and serves no record.

**Tests** Those of that fix, and the script's scenario.
