# A disk snapshot undoes an answer that no child knew of

**Found by** a model, while fixing [the order of answers and bookmarks](store-answer-after-bookmark.md) (area records).

**Scripts** `disk_snapshot_undoes_answer_of_lost_children`, `disk_snapshot_undoes_erasure_without_children`, `disk_snapshot_undoes_failure_without_children`,
`disk_snapshot_undoes_signature_of_lost_children`, `disk_snapshot_undoes_erasure_that_a_peer_returned`.

**Symptom** While no signer is reachable, a coordinator confirms an erasure or records a failure. Its directory is then rolled back, with
`bookmark_file`, before a link returns. With all signers reachable again, it returns the erased signature, or signs the failed ID.

**Cause** If every child is silent, an answer relies on `bookmark_file` alone, so nothing outside the coordinator's machine knows of the record.

**Fix** An erasure now needs a child, on every store. It does not start while all are silent, and if they fall silent meanwhile, its coordinator
withholds the tombstone until one has confirmed a bookmark. Refusing only the start would not do, since an idle child is found silent only by the
erasure's own bookmark, and the repeat would read the tombstone. A peer or a restarted coordinator that has no child either still returns such a tombstone.

A failure cannot be fixed without giving up promise 4. Take a snapshot while the children are unreachable. In one execution nothing follows, and the coordinator
restarts. In the other a session fails, and the snapshot is restored. Both disks and all children are then in the same state, so the intact store of the first
and the older one of the second are accepted alike. The failure must therefore not be answered. But silence is the usual evidence for a failure, and
a tree with one child, or one process for all its top-level groups, would never record one. Other inserts share their commits with failures, and keep relying on the file too.
Keeping the file on a volume outside the snapshot avoids the loss.

The last two scripts are expected to fail. In both, the children are lost after a write has started, and before its bookmark. The write is a signature in one, and
in the other an erasure, which a peer then returns on the strength of its own file. Neither is a limit of the design, and no fix was built. The gate would have to
know each value's kind, and demand a child for every signature and tombstone that is not known to be covered. That is every one on a shared store, so
no lookup would return a commitment while the children are down, which is when a channel needs it. Asking the store for the order of the write and the last bookmark
that a child has confirmed would avoid that.

**Cost** While no child that keeps bookmarks is reachable, `EraseSession` answers `outcome_unknown`.

**Tests** `file_confirms_no_erasure_while_a_child_that_keeps_bookmarks_is_silent`, and the scenarios. The second is expected to fail. The first
used to require that the erasure is confirmed without children, which no correct coordinator can do. It now requires that a confirmed one lasts.
