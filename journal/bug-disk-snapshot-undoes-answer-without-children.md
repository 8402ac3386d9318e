# A disk snapshot undoes an answer that no child knew of

**Found by** a model, while fixing [the order of answers and bookmarks](store-answer-after-bookmark.md) (area records).

**Scripts** `disk_snapshot_undoes_answer_without_children`.

**Symptom** While no signer is reachable, a coordinator confirms an erasure or records a failure. Its directory is then rolled back, with
`bookmark_file`, before a link returns. With all signers reachable again, it returns the erased signature, or signs the failed ID.

**Cause** If every child is silent, an answer relies on `bookmark_file` alone, so nothing outside the coordinator's machine knows of the record.

**Fix** Open. None was attempted. Waiting for a child, as with `failover_is_fenced`, would prevent it, but a tree whose children are all down could
then record no failure and confirm no erasure. Keeping the file on a volume outside the snapshot avoids it.

**Tests** The scenario, which is expected to fail.
