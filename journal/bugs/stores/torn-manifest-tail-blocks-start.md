# A torn manifest tail blocked every start

**Found by** a model tester, records.

**Scripts**: `torn_manifest_tail_blocks_start`.

**Symptom**: After a power loss during an append to the manifest, every command called the intact store corrupt.

**Cause**: RocksDB tolerates a short last record of the manifest, but not one with a wrong checksum.

**Fix**: The manifest ends at its first invalid record: in a copy in memory for the checks, and on disk only after the watermark,
the write counter and the table files show that nothing is missing. A truncated manifest already had to pass those checks. A
manual flush now syncs the watermark before it deletes the log.

Rejected: accepting only zeroed pages, because a file system can expose old data instead.

**Cost**: One dependency, `crc32c`, and one more sync per purge.

**Tests**: `torn_unsynced_manifest_tail_is_discarded`, and the damage sweep at every offset.
