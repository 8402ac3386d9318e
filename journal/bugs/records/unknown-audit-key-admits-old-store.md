# An unknown audit key admits an old store

**Found by** a model, while fixing the related bug (area records).

**Scripts** `unknown_audit_key_admits_old_store`.

**Symptom** The store and audit key are restored from a file-level copy that precedes a change of that key, and `bookmark_file` is
lost. The copy is accepted, and signs a confirmed ID for another message.

**Cause** A store with an identity ignores the children's bookmarks under a key that neither it nor the coordinator knows.

**Fix** A collection fails if, of the replicas that returned bookmarks, most have a latest one of an unknown key that the store lacks.
[Counting every unknown key](new-audit-key-accepts-restored-backup.md) would let one child stop all trees. `store recover` now voids
bookmarks of any key. Sealing with a branch's first key was considered, but a spare store on another branch would then not know
the live store's key. A [second tag](second-primary-goes-unnoticed.md) now covers the copies of one branch, and the majority only other branches.

**Cost** A party that controls most of the replicas that answer can get the store refused when a coordinator starts or changes
its server. `store recover` with a new key must reach the children.

**Tests** `bookmarks_of_an_unknown_key_count_only_if_most_replicas_received_them_last`, and the script's scenario. Two tests that
accepted a loss without any bookmark now pass the children's, as the command does.
