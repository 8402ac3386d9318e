# Backups failed on ordinary file systems, passphrases and secrets

**Found by** a model, from public bug reports of similar programs.

| Script | Symptom | Fix |
|---|---|---|
| `passphrase_is_not_normalized` | A backup made with decomposed accents did not open with composed ones. | Encryption uses NFC. Decryption tries that, and then the text as it is, NFD, and the byte order mark of 9d3e81e. Only a wrong or old passphrase pays for the further scrypt runs. |
| `backup_fails_without_hard_links` | Without `RENAME_NOREPLACE` and hard links, a finished backup was deleted. | An empty file reserves the name, and a plain rename replaces it. A test for absence instead would let two commands overwrite each other. |
| `piped_secret_is_unusable` | `/dev/fd/N` was read twice, or written into the configuration. | The secret of a signer's key must be a regular file. A backup's passphrase may still be a pipe. |
| `backups_accumulate_table_files` | 400 backups left 461 table files, because each flushes and ascending keys are never merged. | Sixteen adjacent files of at most 1 MiB are merged. A checkpoint without a flush would have left the files that restarts add. |

The draft also asks a backup to name the specification's version, which a signer's now does.

**Tests** `test_backup_files.py`, `key_file.rs` and `backup.rs`.
