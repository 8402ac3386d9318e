# Shifting the manifest's replicas lost every reservation

**Found by** a model tester (a custodian's deployment from a manifest).

**Scripts** `reordered_replicas_lose_reservations`.

**Symptom** Deleting the first of three sharing replicas and appending a new one gave the others new indexes, and their restarts lost the table.

**Cause** `replication.index` is the position in the list.

**Fix** Another index is refused, with the order that works, also for a directory that has moved to its host.

**Rejected** An `id` for each replica: a new field, where one position in the list suffices.

**Cost** None.

**Tests** The scenario.
