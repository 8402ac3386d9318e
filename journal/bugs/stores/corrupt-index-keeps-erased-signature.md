# A corrupt index keeps erased signatures on disk

**Found by** a model, while fixing [the same fault of a block of values](corrupt-block-keeps-erased-signature.md) (area stores).

**Scripts** `corrupt_index_keeps_erased_signature`.

**Symptom** One byte changes in the index of a file of values, while the store runs. A signature in that file is still on disk 8 s after its erasure,
with a purge delay of 1 s. An index that is still in the block cache hides the damage, and a restart after it did not become ready.

**Cause** A purge rewrites the whole file, and can give up only a corrupt block of values.

**Fix** Open. An attempt replaced the corrupt partition of the index with an empty block, as for a block of values. The scenario passed, but the purge then
deleted every block that the partition had listed: 3,183 intact values in a store of 50,000, of which no byte was left. No call could read them before
either, but their last copy is worth more than a timely purge, so the attempt was withdrawn.

A safe version must first save those blocks. Their offsets are only in the neighbouring partitions, which RocksDB's C API does not expose, so it needs a
parser of the table format. Saving the whole file would keep the erased signature.

[Backups](corrupt-first-key-block-prevents-backup.md) now have such a parser, but only for a copy in memory. Replacing a live file with that copy was not attempted: it has
no unique ID, so every open of the store would have to skip RocksDB's check against swapped files, and a fault in the parser would destroy the only copy.

An earlier backup and a new `store backup --base` restore every record into a store without the erased values.

**Tests** The scenario, which is expected to fail.
