# A loss that a query found named only an ancestor

**Found by** a model tester (histories).

**Scripts** lost_reservation_names_only_ancestor

**Symptom** The later session named `outer` instead of `outer/inner/d`.

**Cause** The answer to a Query has no report.

**Fix** A query that finds a loss sends a Check, and records the path from its report. Queries do not use Checks from the start, because
those wait for closed links.

**Cost** A restart can lose 120,000 reservations, and each report costs a key exchange per level. A coordinator therefore diagnosed only 200
losses per second, until [equal losses shared a report](batch-query-of-losses-names-only-ancestor.md).

**Tests** `restart_loses_reservations_visibly_and_leaves_no_orphans` and `leaf_restart_names_the_leaf`.
