# `process stop` killed another node, and `process reload` a new one

**Found by** a model tester.

**Scripts** `stale_pid_file_names_other_node`, `reload_after_start_kills_node`.

**Symptom** After a reboot, a stale PID file named another owner's signer. A reload right after a start ended the node.

**Cause** Only the end of the command line identified a node, and a new process has no handler for SIGHUP yet.

**Fix** A node gets the absolute path of its configuration, whose directory must have the same parent. It starts with SIGHUP blocked, so the signal waits for
the handler. A kernel thread counts as another program, and concurrent starts take a lock.

**Rejected** A lock that the node inherits, or a start time in the PID file. Both miss a node that was started by hand or by ceed05a4.

**Cost** Such a node has a relative path. If it hides its working directory, its name still decides.

**Tests** The scenarios.
