# Encrypting signatures in PostgreSQL

**Problem** An erased signature completes a revoked commitment. The RocksDB stores rewrite their files within `erasure_purge_delay_s`, and backups are [encrypted](backup-encryption.md).
PostgreSQL kept it in plaintext in dead rows, WAL, standbys and archives, which people without any role in the deployment can read.

| Option | Result |
|---|---|
| The store runs `VACUUM FULL` | It blocks signing, and reaches neither WAL nor archives. |
| A key per record, which an erasure destroys | That key must be as durable as the record, so it is in the WAL too. |
| A key at the store witnesses | `--replace-witnesses` would lose every record. |
| A new key file | Existing coordinators share no way to agree on one, so it would be an option. |
| A random key, wrapped in a row | It stays the same after an intrusion, and a read-only server cannot get the row. |
| **A key that derives from `audit_secret_key`, and a file of earlier keys** | Chosen. All coordinators already share that secret, and replacing it also replaces the key. |

Only the last was built. Sessions and completions are encrypted; tombstones and reservations hold no secret. The cipher is deterministic, so a repeated restore can compare its rows. A value grows by 21 bytes.
The effect on the rate was not measured.

**Price** The database alone no longer yields its signatures. A coordinator with neither the secret nor `record.keys` answers `outcome_unknown` for them, and never signs those IDs again.

The key is saved before its first use, by a start or a restore, which fails otherwise.

**Not covered** As with backups, the key's holder can read old copies. Rows that an earlier release wrote are already in its WAL. A restore without `--config` has no key, and warns.

**Test** `test_postgres_keeps_erased_signature` searches the server's files.
