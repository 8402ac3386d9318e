# Store backups are encrypted

**Problem** A backup holds signatures of revoked commitments, also after their erasure. It was plaintext, and only the checklist asked for encryption.

The cipher was no question: age, with the hybrid identities that protect signers' keys, streams and authenticates in chunks. The question was the default key, since a
backup whose key died with its machine is worse than a plaintext one.

| Key | Verdict |
|---|---|
| A required option | Every scheduled backup would fail from the upgrade on. |
| In the user's home directory | A container or a systemd unit may have none that lasts, and the loss would show only at the restore. |
| Derived from the audit key | A backup must work while that file is damaged, and it is replaced after an intrusion. |
| **`backup.key` beside the configuration, created by the first backup** | Chosen. The previous runbook already archives that directory after each backup, so whoever follows it loses nothing, although the key then lies beside the backup. The present one keeps the key outside the archive. |

A restore has no configuration. The file therefore starts with the key's path in plaintext, and commands on the same machine need no option. A changed path can only name a key that fails.

**Not covered** Whoever has the key can read erased signatures in old backups. A key that is only a public recipient would keep the secret off the coordinator, but `--base` must read its base.
PostgreSQL's own WAL and archives stay plaintext. The time of the encryption was not measured.

**Tests** `test_backup_files.py`, `backup.rs`, and the backups of four releases in `released_stores.rs`.
