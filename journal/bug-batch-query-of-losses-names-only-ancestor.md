# Losses that a batch query finds name only an ancestor

**Found by** a model, while fixing `lost_reservation_names_only_ancestor` (area claims).

**Scripts** `batch_query_of_losses_names_only_ancestor`.

**Symptom** After a leaf's restart, one batch query finds 1,000 lost reservations. In one run, 204 of their sessions named the
leaf, and 796 only the top-level child.

**Cause** A node sends sealed reports for at most 200 losses per second, and a loss without a report is recorded with the first
hop of its path.

**Fix** Open. Queries within that rate record the whole path. Nothing was attempted for the others.

**Tests** `tests/scenarios/reservations/test_batch_query_of_losses_names_only_ancestor.py` is expected to fail.
