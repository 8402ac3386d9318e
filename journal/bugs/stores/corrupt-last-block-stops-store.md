# A corrupt last block of values stops the store

**Found by** a model, while reading the code behind [a corrupt index](corrupt-index-keeps-erased-signature.md) (area stores).

**Scripts** None.

**Symptom** One byte changes in the last block of a file of values, beyond the first 4 MiB. The store no longer opens, although the manual says that only the
calls which need the block fail.

**Cause** An open looked for the last address with a reverse iterator, which reads the last block of every file in level 0, and of each other level.

**Fix** The manifest has each file's last address. An open seeks behind those, and so reads only the memtable.

**Cost** None.

**Tests** `corrupt_last_block_of_values_fails_only_its_own_records`.
