# A corrupt index keeps erased signatures on disk

**Found by** a model, while fixing [the same fault of a block of values](corrupt-block-keeps-erased-signature.md) (area stores).

**Scripts** `corrupt_index_keeps_erased_signature`.

**Symptom** One byte changes in the index of a file of values, while the store runs. A signature in that file is still on disk 8 s after its erasure,
with a purge delay of 1 s. An index that is still in the block cache hides the damage, and a restart after it did not become ready.

**Cause** A purge rewrites the whole file, and can give up only a corrupt block of values.

**Fix** The reopen that follows the failed compaction replaces the file with a rebuilt one, if every data block has the right checksum and the last one ends at the
manifest's key. The new file keeps the three properties from which RocksDB derives its unique ID, so that check stays on. If those bytes are the damaged ones, it gets [substitutes](damaged-unique-id-stops-purges.md).

An earlier attempt replaced the corrupt partition of the index with an empty block, as for a block of values. The scenario passed, but the purge then
deleted every block that the partition had listed: 3,183 intact values in a store of 50,000, of which no byte was left. No call could read them before
either, but their last copy is worth more than a timely purge, so the attempt was withdrawn.

**Tests** The scenario.
