# Reports of distant groups came too late

**Found by** a model tester, in the area of links.

**Scripts** `stopped_leaf_below_distant_group_is_not_named`.

**Symptom** A stopped leaf below a group over 50 ms away was never named, with any timeout.

**Cause** A level's margin was at most a tenth of its time, and a probe had at most 500 ms.

**Fix** Heartbeats measure each link's round trip, and the margin always covers it. A probe gets twice the child's latency in
addition. The signing latency was rejected for the margin: it includes the links below, so every level would subtract them again.

**Cost** All children of a round share one timeout, so the siblings of a distant child lose its round trip.

**Tests** `blame_sharing::stopped_leaf_is_recorded_for_every_tree_at_any_distance`.
