# PostgreSQL kept erased signatures in plaintext

**Symptom** Dead rows, WAL and archives held them.

**Cause** Only the operator can remove those files.

**Fix** [Encryption under a key outside the database](../../store-postgres-encryption.md).

**Tests** `test_postgres_keeps_erased_signature`.
