# A member's start, a backup as root or a small disk blocked a move or revert

**Found by** a model tester.

**Scripts** `member_start_blocks_repeated_command`, `backup_as_root_blocks_move`, `revert_of_moved_store_needs_full_disk`.

**Symptom** Every repeat failed, with a new directory in the way, with an unnamed `Permission denied`, or without space.

**Cause** A member created its directory while that had another name. A move opened the empty file with which root had noted its backup. A revert restored
beside the link, and not beside its target.

**Fix** A coordinator and `store init` refuse a missing directory beside `NAME.moved` or `NAME.restored`. A move recreates empty files, omits checkpoints, and
names the file in an error. A revert restores on the target's volume under a random name, and renames only links.

**Rejected** Changing the owner during the backup, which does not help the stores that already have that file.

**Cost** After an interrupted command, the member stays down until the repeat.

**Tests** The scenarios.
