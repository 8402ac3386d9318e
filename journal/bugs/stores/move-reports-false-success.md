# `store move` reported success without a store at its destination

**Found by** a model tester.

**Scripts** `move_back_leaves_store_on_volume`, `repeated_move_installs_empty_directory`.

**Symptom** A move back to the node's directory moved nothing. After a failure at a mount point, a repeat installed the empty mount point.

**Cause** The check for a finished move followed the link, and any directory passed as a store.

**Fix** A move is finished if the link's target is in `--to`. The way back is an ordinary move, to `store.2`. The source must have a watermark file, and a mount
point is refused before the copy.

**Rejected** Replacing the link by the directory, which needs further intermediate states. Comparing device numbers, which misses a bind mount.

**Cost** A store that has moved back stays behind a link.

**Tests** The scenarios.
