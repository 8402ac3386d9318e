# Losses that a batch query finds name only an ancestor

**Found by** a model, while fixing `lost_reservation_names_only_ancestor` (area claims).

**Scripts** `batch_query_of_losses_names_only_ancestor`.

**Symptom** After a leaf's restart, one batch query finds 1,000 lost reservations. In one run, 204 of their sessions named the
leaf, and 796 only the top-level child.

**Cause** A coordinator asked for sealed reports of at most 200 losses per second, and recorded the others with the first hop of their path.

**Fix** The limit is gone, and so is its reason. Diagnoses share an attempt ID for a second, and a node seals equal losses under one ID to [a few reports](../access/notice-reveals-group.md),
which it keeps. A restart thus costs a few key exchanges per level and second. Each nonce is still asked for, so its path is exact. Rejected: copying one loss's path
to others of its subtree, which is wrong after two restarts, and diagnosing at the later session, when the cancellation has removed the evidence.

**Cost** A second round trip for every lost nonce that a query finds. A parent sees that losses with equal reports have one cause. If the diagnosis times out, the
first hop is still recorded.

**Tests** The scenario, and `burst_of_queries_records_the_leaf_that_lost_each_nonce`.
