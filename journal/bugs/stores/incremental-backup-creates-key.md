# A failing incremental backup created a new key

**Symptom** Once `backup.key` had moved, `store backup --base` failed but left a new key, which later backups used.

**Cause** The key was created before the base was read.

**Fix** With a base, a key is created only if that is readable and unencrypted.

**Tests** `test_incremental_backup_creates_key`.
