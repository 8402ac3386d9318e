# A corrupt index keeps erased signatures on disk

**Found by** a model, while fixing [the same fault of a block of values](bug-corrupt-block-keeps-erased-signature.md) (area stores).

**Scripts** `corrupt_index_keeps_erased_signature`.

**Symptom** One byte changes in the index of a file of values, while the store runs. A signature in that file is still on disk 8 s after its erasure,
with a purge delay of 1 s. An index that is still in the block cache hides the damage, and a restart after it did not become ready.

**Cause** A purge rewrites the whole file, and can give up only a corrupt block of values.

**Fix** Open. None was attempted. An earlier backup and a new `store backup --base` restore every record.

**Tests** The scenario, which is expected to fail.
