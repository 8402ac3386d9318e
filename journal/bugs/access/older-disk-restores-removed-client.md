# An older disk brings back a removed client, and a new coordinator a former tree's records

**Found by** a model tester.

**Symptom** A client that was removed signs again after a restore. A coordinator without the history file lets another tree take a former tree's name, and read its records.

**Cause** Peers keep only revoked keys, and the trees' history is a local file.

**Open** No fix was tried. The statements could carry a version of the access settings, and the store could keep the history.

**Test** `test_older_disk_restores_removed_client`, `test_new_coordinator_grants_former_tree_records`. Each is an expected failure.
