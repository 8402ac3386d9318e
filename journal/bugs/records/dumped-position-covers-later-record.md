# A dumped position covers later records

**Found by** a model, while reading the fix of [a full primary's answers](full-primary-answers-without-bookmark.md) (area records).

**Scripts** `dumped_position_covers_later_record`.

**Symptom** A store is moved with `pg_dump` into a new cluster, whose disk later fills. A restarted coordinator returns a signature that no bookmark
covers, so a copy without it would be accepted, and sign the ID again.

**Cause** A position's value is a snapshot of transaction IDs. The new cluster starts with lower IDs, so every new row was visible in the old snapshots, and
the children still held the bookmarks of those positions.

**Fix** A position covers a row only if the row's transaction ID also is at most its own. In one cluster that follows from the snapshot, which is taken before the
position gets its ID. A restored position has the ID of the restore, and so covers nothing after it. Storing the cluster's system identifier in each position was
rejected: `pg_upgrade` changes it and keeps the IDs.

**Cost** None.

**Tests** `position_from_a_dump_of_another_cluster_covers_no_later_write`, and the scenario.
