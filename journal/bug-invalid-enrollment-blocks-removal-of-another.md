# An invalid enrollment blocks the removal of another

**Found by** a model, while fixing `syntax_error_keeps_removed_enrollment` (area access).

**Scripts** `invalid_enrollment_blocks_removal_of_another`.

**Symptom** One edit of enrollments.jsonl removes a tree and makes another line invalid. The reload fails, and the signer keeps
signing for the removed tree.

**Cause** A failed reload uses the file only if every line is valid. The log lists `enrollments` as ignored.

**Fix** Open. A removal applies despite errors in config.toml. Using the valid lines of an invalid enrollments.jsonl was not
attempted.

**Tests** `tests/scenarios/access/test_invalid_enrollment_blocks_removal_of_another.py` is expected to fail.
