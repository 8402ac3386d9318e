# A coordinator's archive held the key of earlier backups

**Found by** a model, which ran the manual's two ways to back up a store on one coordinator.

**Symptom** `store backup` created `backup.key` in the coordinator's directory. `backup save --identity-file OTHER` then put that key into the unencrypted `coordinator.tar`, which is stored with the backups.

**Cause** The archive omitted only the key of the current command.

**Fix** It also omits the default key, whatever the options are.

**Test** `save_keeps_earlier_backups_and_omits_what_must_not_be_restored`
