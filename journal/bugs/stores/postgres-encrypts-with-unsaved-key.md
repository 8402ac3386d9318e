# PostgreSQL's signatures were encrypted under an unsaved key

**Found by** a model, by reading.

**Symptom** Replacing `audit_secret_key` between `store restore --config` and the first start made every restored signature unreadable.

**Cause** Only a start wrote `record.keys`, and it continued after a failed write.

**Fix** A restore saves the key too, and neither continues without that.

**Tests** `test_new_audit_key_loses_restored_signature`.
