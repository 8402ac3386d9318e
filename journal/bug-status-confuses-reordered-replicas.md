# `status` confuses reordered replicas

**Found by** a model, while fixing `status_hides_link_of_first_group_replica` (area devices).

**Scripts** `status_confuses_reordered_replicas`.

**Symptom** Two replicas of a group list a signer's `addresses` in opposite orders. With one of that signer's replicas stopped,
`status` shows both as disconnected.

**Cause** It merges the parents' views by replica index.

**Fix** Open. The views would have to identify each replica. No fix was attempted.

**Tests** `tests/scenarios/clients/test_status_confuses_reordered_replicas.py` is expected to fail.
