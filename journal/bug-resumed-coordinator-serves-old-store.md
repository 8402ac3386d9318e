# A resumed coordinator serves its old store

**Found by** a model, while fixing [its hidden bookmark](bug-resumed-coordinator-hides-own-bookmark.md) (area records).

**Scripts** `resumed_coordinator_serves_old_store`.

**Symptom** A coordinator with an embedded store resumes from a memory snapshot while its signers are paused. A confirmed session answers `not_found`,
and an erased one returns its signature.

**Cause** The [snapshot guard](bug-memory-snapshot-lifts-freeze.md) detects the new process ID, but only closes connections and reloads the
configuration. The store still counts as checked until a link returns a later bookmark.

**Fix** Open. None was attempted. Untried: each new generation of the guard could start a collection of bookmarks, as a start does.

**Tests** The scenario, which is expected to fail.
