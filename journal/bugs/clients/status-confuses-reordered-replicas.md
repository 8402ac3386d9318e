# `status` confuses reordered replicas

**Found by** a model, while fixing `status_hides_link_of_first_group_replica` (area devices).

**Scripts** `status_confuses_reordered_replicas`.

**Symptom** Two replicas of a group list a signer's `addresses` in opposite orders. With one of that signer's replicas stopped,
`status` shows both as disconnected.

**Cause** It merges the parents' views by replica index.

**Fix** `GetStatus` and the metric `nestsig_child_info` give each replica's installation ID, and views are paired by it. The replicas
that remain are paired in order if one lacks an ID or is disconnected, so that its ID may be outdated. Addresses would not do, since
each parent may reach a replica through another one.

**Cost** One more series per replica. Parents of 8f30687 give no ID, so their views are still paired in order.

**Tests** The scenario and `replicas_are_paired_by_identity_before_order`.
