# `store recover` as root blocked the next start

**Found by** a model tester (earlier reports).

**Scripts** `recover_as_root_blocks_start`.

**Symptom** The command succeeded, and the coordinator's user could not open the files that it had created.

**Cause** RocksDB creates files as the calling user.

**Fix** `store recover` and `store init` refuse to run as root in another user's store directory. Changing the owners afterwards
would leave the same state after an interruption.

**Cost** Root must switch to that user.

**Tests** The scenario, which needs root.
