# A replica hides a dead holder below an old group

**Found by** a model, while fixing the related bug (area reserved nonces).

**Scripts** `replica_hides_dead_holder_below_old_group`.

**Symptom** Below a group of 8f30687, a reservation's holder is dead and another replica works. Each repeat answers `outcome_unknown`,
and names the healthy top-level group.

**Cause** The coordinator probes an unavailable child only if that supplies no pooled nonces, and the other replica supplies them.

**Fix** None is possible without losing reservations. A group of 8f30687 reports on a child only for a Commit or a Sign. It sends a Commit to a replica of its own
choice, which works. A Sign reaches the holder, but removes the group's part first, so it would [lose a nonce for each closed link](dead-leaf-below-old-group-is-not-named.md).
A Query consumes nothing, and its `unknown` is the same for a dead holder and a closed link. The answer therefore stays unrecorded, names the subtree that contains the holder,
and becomes exact when the group is upgraded.

Take two executions in which `d` and `e` each have two replicas. In one the holder at `d` is unreachable, and in the other the holder at `e`. The answers must name different leaves.
Every record that leaves the reservation intact gets the same reply in both: `unknown` without a report for a Query, a nonce from the siblings for a Commit or Refill, and a
signature for a Sign with such a nonce. No new nonce comes from the unreachable replica, so none can be spent as a probe. Only the Sign of the reservation itself differs. A third execution, in which the link
to the holder returns later, forbids sending that.

**Tests** `tests/scenarios/reservations/test_replica_hides_dead_holder_below_old_group.py` is expected to fail.
