# A corrupt block of keys stops backups and retention

**Found by** a model, while fixing [the same fault of a block of values](bug-corrupt-block-keeps-erased-signature.md) (area stores).

**Scripts** `corrupt_key_block_prevents_backup`, `corrupt_key_block_stops_retention`.

**Symptom** One byte changes in a block of keys of a running embedded store. A full backup fails and saves no record, not even in `OUTPUT.partial`.
Retention keeps an intact record that follows the block, whose ID still returns its signature after three periods.

**Cause** Both iterate over the keys, and end at the first error.

**Fix** Open. None was attempted. A backup cannot simply omit the block, since its unknown IDs could then be signed again; it would have to mark their
range as unreadable. An earlier backup and a new `store backup --base` restore every record.

**Tests** The scenarios, which are expected to fail.
