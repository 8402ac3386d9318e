# Only one tree was probed

**Found by** a model tester, in the area of links.

**Scripts** `own_auditor_hides_failure_from_second_tree`.

**Symptom** Of two trees that shared a group with its own auditor, only one recorded its dead leaf.

**Cause** A child had one probe, always for the first flow's tree, and an undisclosed verdict may concern only that tree.

**Fix** Each waiting tree gets probes and keeps its own verdict. Beyond eight per child, trees take turns.

**Cost** Up to eight sealed reports in flight per child instead of one.

**Tests** `blame_sharing::stopped_leaf_is_recorded_for_every_tree_at_any_distance`.
