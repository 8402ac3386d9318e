# An unknown audit key admits an old store

**Found by** a model, while fixing the related bug (area records).

**Scripts** `unknown_audit_key_admits_old_store`.

**Symptom** The store and audit key are restored from a file-level copy that precedes a change of that key, and `bookmark_file` is
lost. The copy is accepted, and signs a confirmed ID for another message.

**Cause** A store with an identity ignores the children's bookmarks under a key that neither it nor the coordinator knows.

**Fix** Open. It remains of [the fix for restored backups](bug-new-audit-key-accepts-restored-backup.md), which rejected counting
unknown keys on every store: one child could then stop all trees.

**Tests** `tests/scenarios/records/test_unknown_audit_key_admits_old_store.py` is expected to fail.
