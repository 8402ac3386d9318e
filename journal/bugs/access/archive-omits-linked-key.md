# `backup save` silently omits an audit key outside the directory

**Found by** a model tester, operator.

**Symptom** If `audit.key` is a symbolic link, or `audit_secret_key` names a path outside the directory, `backup save` exits with 0 and no warning, and the archive lacks the key.
After the machine's loss the restored coordinator cannot start, and a new key needs every owner to enroll again. By reading, the same holds for the TLS files, a group's enrollments and `config.toml`.

**Cause** `write_archive` in `backup_set/archive.rs` stores a link as a link, and `save_records` lists only the history of trees and `record.keys` as external files.

**Fix** An external audit key is below `NAME.external`, and a warning names every other link that leaves the directory. Following all links was rejected,
since a secret may be kept off the node's disk on purpose. TLS files at a configured path outside the directory are still omitted; the CA can replace them.

**Cost** The unencrypted archive has the audit key wherever that is kept.

**Tests** `test_archive_omits_linked_key`.
