# Each new table file was written twice

**Found by** a model, because scenarios that corrupt a table file found it replaced.

**Cause** Reads of the chain take RocksDB snapshots, which the store had never used. When one is released, RocksDB rewrites each file without an older one beneath it, to clear
its sequence numbers. With ascending keys that is every file of values. RocksDB's log gives the reason `BottommostFiles`.

**Fix** `bottommost_file_compaction_delay` has its largest value. Purges never relied on these compactions. The gain in throughput was not measured.

**Tests** `test_corrupt_first_key_block_prevents_backup.py` failed without it.
