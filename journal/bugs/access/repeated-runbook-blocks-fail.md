# Two of the manual's scripts fail where they should go on

**Found by** a model that read the manual.

**Symptom** "Add a replica" fails if it is repeated after its end. On PostgreSQL, "What to back up" exits before it saves the coordinator's directory, which has `record.keys`.

**Cause** `backup replicate` and `ca issue` refuse an existing output. `store backup` refuses PostgreSQL, and the script stopped at its first error.

**Fix** [Commands](../../manual-for-operators.md) replace both scripts. `init replica` accepts the directory that it has created. `backup save` archives a PostgreSQL coordinator with a warning,
and goes on after any failure.

**Cost** The dependencies `tar` and `walkdir`, outside the signer's binary.

**Tests** `owners_sign_rotate_and_add_a_tree_and_a_replica` and `save_archives_a_postgres_coordinator_without_its_database`. They were written with the commands, and not run against the scripts.
