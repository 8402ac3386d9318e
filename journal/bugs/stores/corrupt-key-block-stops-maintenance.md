# A corrupt block of keys stops backups and retention

**Found by** a model, while fixing [the same fault of a block of values](corrupt-block-keeps-erased-signature.md) (area stores).

**Scripts** `corrupt_key_block_prevents_backup`, `corrupt_key_block_stops_retention`.

**Symptom** One byte changes in a block of keys of a running embedded store. A full backup fails and saves no record, not even in `OUTPUT.partial`.
Retention keeps an intact record that follows the block, whose ID still returns its signature after three periods.

**Cause** Both iterate over the keys, and end at the first error. So did an export and the scan of the cancellation log. A backup also opened the store with the
start-up check of the first 4 MiB, which refused even an incremental one.

**Fix** After an error, retention and the cancellation log search for the end of the block's key range, by one binary search of seeks per byte, and continue
there. A sweep also skips a group of keys of which one is unreadable. Other scans still fail, because a check of bookmarks concludes from absent keys,
and a member must give way to one with intact data.

That search is not enough for a backup. A seek into the range fails even for the keys of other table files, and a block at the border of two record types
spans most of the store. So a backup or export lists the remaining keys from a second, read-only database, in which a copy of the table file in memory has an
empty block. It reads each key's value from the original, where a key fails if the block may have its tombstone. The search is the fallback.

The block's own IDs are unknown, and could be signed again after a restore. The file therefore is `OUTPUT.partial`, with a marker that earlier releases
refuse. Only `store restore --accept-data-loss` reads it. An earlier backup and a new `store backup --base` still restore every record.

| Rejected | Why |
|---|---|
| Marking the range as unreadable in the restored store | The range of the last block of sessions has every future UUIDv7. All three stores and snapshots would need such ranges. |
| Reading the block without its checksum | No key from it could be trusted to be the only one. |

**Cost** Retention keeps intact records within the block's range. Each scan that meets it makes up to 8 seeks per byte of a key. A backup keeps up to 8 table files
in memory twice, and looks up each key behind the block. It no longer notices a corrupt block that it does not need.

**Tests** The scenarios, `corrupt_key_block_stops_cancellations`, and `damaged_keys.rs` of the store.
