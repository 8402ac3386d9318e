# A corrupt first block of keys, or an index, prevents a backup

**Found by** a model tester (area stores).

**Scripts** `corrupt_first_key_block_prevents_backup`.

**Symptom** One bit changes in the first block or the index of a file of keys. The store serves its other records, but `store backup` exits with 1 and writes
no file, not even `OUTPUT.partial`. In the tester's sweep of 69 offsets, 38 gave no file: all in a file's filter, index, properties or footer, or in the two newest small files.

**Cause** The [partial backup](corrupt-key-block-stops-maintenance.md) tolerates only errors of its scan of client keys. Before that it reads the horizon, the positions that
the bookmarks name and the last change, and reserved keys sort first. With a corrupt index, RocksDB does not open the checkpoint.

**Fix** A backup's view keeps its first error instead of returning it, and any such error makes the output `OUTPUT.partial` with the omission marker. So a check that
cannot read its keys no longer prevents the file, and the file never passes as whole. A check that reads its keys and fails, as on an older copy, still refuses the backup.

If the verified open fails at a table file, the view opens without RocksDB's `paranoid_checks`. When a read then names a file, the view rebuilds it in memory. It finds
each data block by its checksum, and writes a new index and footer behind them. The checksums include a random number from the footer. If that is damaged, the first
block yields the number and the second confirms it. RocksDB still merges the files, with their original sequence numbers. Where the intact blocks end before the
manifest's last key, a block with a wrong checksum covers the rest, so the [earlier fix](corrupt-key-block-stops-maintenance.md) applies.

The first version assumed that each error names its file. A sweep showed that one in the properties may not, so the view then verifies the files whose last block it
cannot read. Its tests also found [a crash in the empty block](read-of-replaced-block-crashes.md).

| Rejected | Why |
|---|---|
| Omitting the damaged file | It may be the only file of keys, and all of its records are intact. |
| RocksDB's `SstFileWriter` or `RepairDB` | The first drops the sequence numbers. The second discards a file that it cannot open, and writes to the store's disk. |
| An older file's value for a key within the lost rest | The key may have been erased, and its address reused by another record. |
| Calling a completely rebuilt store's backup whole | Its open has skipped the checks for missing writes, and the store may not start again, which the operator must learn. |
| The present time for an unreadable horizon | Retention would then delete live records. The backup takes an older file's horizon, if there is one. |
| Searching for intact blocks behind a second damage in one file | Neither the start nor the end of such a block is known, so the search is quadratic. |

**Cost** Two dependencies, `lz4_flex` and `twox-hash`, and a reader and writer of RocksDB's table format that only this path uses. A rebuilt file is in memory up to four times.
A backup of an intact store reads the same blocks as before.

**Tests** The scenario, and `damaged_tables.rs` of the store.
