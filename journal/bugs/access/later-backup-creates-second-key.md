# A later backup created a second key

**Found by** a model tester.

**Scripts** `later_backup_creates_second_key`, `rebuilt_directory_gets_second_backup_key`, `new_replica_replaces_backup_passphrase`.

**Symptom** If `backup.key` or `backup.passphrase` was missing, a backup could generate another one, so the kept copy opened no later backup.

**Cause** Only an incremental backup's base, or one signer's own backup, showed that a secret had existed.

**Fix** One function decides for both secrets. It generates none if the output directory has an earlier backup of a node that would use it, or if `FILE.used`
exists. Every backup leaves that file, and `coordinator.tar` holds it for the default key.

**Rejected** Looking only at the output directory, which is new each time if its name has the date. Refusing at any encrypted file there, which stops the first
backup of a second coordinator.

**Cost** A new key needs the deletion of that file, and another output directory.

**Tests** The scenarios, and `save_keeps_earlier_backups_and_omits_what_must_not_be_restored`.
