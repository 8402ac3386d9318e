# A point read of a replaced block crashes the process

**Found by** a model, while fixing [the backup of damaged table files](corrupt-first-key-block-prevents-backup.md) (area stores).

**Scripts** None. The read follows an uninitialized pointer, so whether it crashes depends on the stack's content.

**Symptom** A new test of backups ended with SIGSEGV in RocksDB's `DataBlockHashIndex::Lookup`. By the code, a coordinator could crash likewise when a client looked up a record
whose corrupt block [a purge had replaced](corrupt-block-keeps-erased-signature.md), until the purge had compacted the file. That was not reproduced.

**Cause** The replacement was all zeros, which is a block without a restart point. For such a block RocksDB 11.8 invalidates its iterator without initializing it,
and `SeekForGet` then reads the pointer to the hash index. Scans and compactions do not.

**Fix** The replacement has one restart point, and a separate section of values that starts at offset 0, so it has no key at any length from 24 bytes on. A shorter block holds no value.

| Rejected | Why |
|---|---|
| A block of only restart points | Its length is a multiple of 4. |
| Padding with a hash index | It is limited to 64 KiB. |
| Padding with LZ4 | A file's properties list the compression types that it uses. |

**Cost** None.

**Tests** `unreadable_horizon_is_replaced_by_an_earlier_one` and `lost_data_blocks_reveal_no_earlier_value`, which both crashed, and the purges of `live_damage.rs`.
