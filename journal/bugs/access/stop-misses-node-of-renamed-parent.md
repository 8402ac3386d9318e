# `process stop` leaves a node running after its parent directory was replaced

**Found by** a model tester.

**Symptom** The parent of a running node's directory is renamed, and a new one takes its name. `process stop` on the renamed path prints "not running" and exits with 0, while the node serves.

**Cause** `process` resolved the path in the node's command line, which led to the new parent, and so took it for another node.

**Fix** `process start` writes `DIR.instance` with the process's ID and start time, the boot ID and the parent's inode. A process that matches it is the node.
The path decides only for any other process.

**Rejected** More fields in `DIR.pid`, which scripts pass to `kill`. The record alone, which misses a node that was started by hand or by ceed05a4. A relative
path, because a node may hide its working directory.

**Cost** One more file. A node that was started in another way, with an absolute path, is still missed after such a replacement.

**Tests** `test_stop_misses_node_of_renamed_parent`, and `test_stale_pid_file_names_other_node` for a reused ID.
