# A stale finding named a healthy leaf

**Found by** a model tester, in the area of client histories.

**Scripts** `paused_group_blames_healthy_child`.

**Symptom** A leaf was late once and signed again. When its group was paused later, sessions named the leaf.

**Cause** A finding extended any shorter path for 1 s, and each such use renewed it.

**Fix** A partial signature of the child refutes its finding. Only the same path renews one, and it extends only the paths of
rounds that overlapped its own or had far less time.

**Cost** A round whose report is delayed more often ends at an ancestor of the late node.

**Tests** `blame_sharing::leaf_that_was_late_once_is_not_named_for_its_ancestor`.
