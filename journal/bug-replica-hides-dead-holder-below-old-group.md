# A replica hides a dead holder below an old group

**Found by** a model, while fixing the related bug (area reserved nonces).

**Scripts** `replica_hides_dead_holder_below_old_group`.

**Symptom** Below a group of 8f30687, a reservation's holder is dead and another replica works. Each repeat answers `outcome_unknown`,
and names the healthy top-level group.

**Cause** The coordinator probes an unavailable child only if that supplies no pooled nonces, and the other replica supplies them.

**Fix** Open. It remains of [the fix for a dead leaf](bug-dead-leaf-below-old-group-is-not-named.md), which rejected sending the
attempt after `unknown`: that loses a nonce for each closed link.

**Tests** `tests/scenarios/reservations/test_replica_hides_dead_holder_below_old_group.py` is expected to fail.
