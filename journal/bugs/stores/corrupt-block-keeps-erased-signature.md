# A corrupt block keeps erased signatures on disk

**Found by** a model, while fixing `corrupt_block_fails_unrelated_sessions` (area stores).

**Scripts** `corrupt_block_keeps_erased_signature`.

**Symptom** With one corrupt block in an embedded store, the erased signature of another session stays in its table file. The
coordinator stays ready, and a full backup fails.

**Cause** A purge rewrites whole table files, so the store suspends purges once a compaction meets the block.

**Fix** Keys and values are in separate column families, and a key whose value is missing fails instead of appearing absent. So a due purge may give up a
corrupt block of values. If the error lasts for 2.5 s and survives a read from the disk, the store saves the block's bytes in a file of their own, and
overwrites it with an empty block. A value at a new last address keeps the lost addresses from being used again, and an open no longer reuses deleted ones.

Damage in another column family no longer stops the purge of values. A full backup writes `OUTPUT.partial`, in which the unreadable keys keep failing, and exits with 1.
An export and the retention sweep had the same fault, and continue past an unreadable value.

| Rejected | Why |
|---|---|
| Retrying the purge | It stopped nearly all signing. |
| Copying the readable values, then `DeleteFilesInRange` | It skips level 0, and would drop the file's tombstones. |
| A range deletion, or a compaction filter | The compaction still reads the block. The C API cannot skip a range. |
| Editing the manifest | It needs a scan of the file's whole range, which races with erasures. |

A corrupt block of *keys* cannot be given up, since its IDs could then be signed again. [Backups and sweeps now continue behind it](corrupt-key-block-stops-maintenance.md). A corrupt index block or a read error
in a file of values still suspends purges. For both, an earlier backup and a new `store backup --base` restore every record.

**Cost** After the replacement, a copy of the table file no longer heals the store. The block's position is parsed from RocksDB's error, which a test pins. While a marked file
is live, compactions do not verify their record counts, and those of its column family start 2.5 s after an open.

**Tests** `live_damage.rs` of the store, and the script's scenario.
