# `backup save` silently omits an audit key outside the directory

**Found by** a model tester, operator.

**Symptom** If `audit.key` is a symbolic link, or `audit_secret_key` names a path outside the directory, `backup save` exits with 0 and no warning, and the archive lacks the key.
After the machine's loss the restored coordinator cannot start, and a new key needs every owner to enroll again. By reading, the same holds for the TLS files, a group's enrollments and `config.toml`.

**Cause** `write_archive` in `backup_set/archive.rs` stores a link as a link, and `save_records` lists only the history of trees and `record.keys` as external files.

**Fix** **Open.** Add every file that the configuration names, and whose target is outside the directory, to `NAME.external`. Or name each omitted file in a warning.

**Tests** `test_archive_omits_linked_key` is expected to fail.
