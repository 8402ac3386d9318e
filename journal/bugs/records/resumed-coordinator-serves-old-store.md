# A resumed coordinator serves its old store

**Found by** a model, while fixing [its hidden bookmark](resumed-coordinator-hides-own-bookmark.md) (area records).

**Scripts** `resumed_coordinator_serves_old_store`, `coordinator_restored_with_its_clocks_serves_old_store`.

**Symptom** A coordinator with an embedded store resumes from a memory snapshot while its signers are paused. A confirmed session answers `not_found`,
and an erased one returns its signature.

**Cause** The [snapshot guard](../access/memory-snapshot-lifts-freeze.md) detected the new process ID, but only closed connections and reloaded the
configuration. The store still counted as checked until a link returned a later bookmark.

**Fix** The gate's generation is now the sum of the store's and the guard's. It reads both before and after each operation, so no result of the
original's checks is used, and each generation of the guard starts a collection of bookmarks. Counting only new process IDs was rejected: a restored
machine keeps them, and shows only as a pause or a step of the clock.

A machine that is restored with its clocks gives no sign, and stays open until a link reopens. Take two executions in which the children are silent
from the time of the snapshot. In one the coordinator just keeps running, and must return its records, so that channels can close while
the signers are down. In the other its original has reached the children and answered further calls, and the copy must not. The copy's memory, disk, clocks and
input are equal in both. Only a round trip to a child for every lookup would help, and then no lookup would work while the children are down.

**Cost** After a pause or forward clock step of over 5 s, calls wait for a collection, as after a start: up to 1 s if a replica does not answer.
If none does, lookups on an embedded store now fail too.

**Tests** Both scenarios. The second is expected to fail.
