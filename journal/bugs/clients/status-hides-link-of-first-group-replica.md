# `status` showed one parent replica's view

**Found by** a model tester of the clients.

**Scripts:** `status_hides_link_of_first_group_replica`.

**Symptom.** A signer was shown as healthy while the group replica that issues all reservations could not reach it.

**Cause.** The replicas' metrics overwrote each other in a map by group name. Likewise, only the first healthy coordinator was asked.

**Fix.** `status` asks every coordinator and group replica, and keeps the worst of each value. One row per parent replica was rejected, because it
changes the JSON output. A child's replicas are matched by index, so parents that order `addresses` differently can show a fault in two columns.

**Cost.** An unreachable coordinator delays the command by 1 s.

**Tests.** The scenario, for a group and for a coordinator.
