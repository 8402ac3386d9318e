# `process stop` leaves a node running after its parent directory was replaced

**Found by** a model tester.

**Symptom** The parent of a running node's directory is renamed, and a new one takes its name. `process stop` on the renamed path prints "not running" and exits with 0, while the node serves.

**Cause** `is_own_config` resolves the path in the process's command line, which now leads to the new parent, and so takes it for another node.

**Fix** **Open.** Record the boot ID and the process's start time beside its ID, and compare those instead of the path.

**Tests** `test_stop_misses_node_of_renamed_parent` is expected to fail.
