# The watcher ignored a reservation of another tree

**Found by** a model tester, area claims.

**Scripts** `watcher_ignores_reservation_of_other_tree`.

**Symptom** `nonce watch --tree u` accepted a reservation of the tree `t`, and never reported its loss.

**Cause** Only the epoch of the watcher's own tree was polled.

**Fix** The watcher also polls each tree that a query's reply names. Rejecting the reservation would be wrong for a tree with
two names, or a renamed one.

**Cost** One more poll per further tree and coordinator.

**Tests** The scenario.
