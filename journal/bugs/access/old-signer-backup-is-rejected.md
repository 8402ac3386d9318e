# A signer's backup failed to restore under a newer rule

**Found by** a model tester (operator).

**Scripts** `old_signer_backup_is_rejected`.

**Symptom** `backup restore` exited with 1 for a backup of `8f30687` that lists one witness twice, and left nothing to correct.

**Cause** The restore validated the configuration, and that rule is newer than the backup.

**Fix** The restore only parses the configuration, and warns about what the signer will refuse.

**Cost** None.

**Tests** The scenario, on a backup that `8f30687` wrote.
