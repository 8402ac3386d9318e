# Two moves to one volume destroyed a store

**Found by** a model tester.

**Scripts** `concurrent_moves_destroy_store`, `move_displaces_store_of_other_coordinator`.

**Symptom** Two concurrent moves mixed their files, and one deleted its source. In sequence, the second renamed the first one's only copy and advised deleting
it.

**Cause** Any directory under the destination's name counted as a leftover of this store. Nothing locked the destination, and nothing checked the copy.

**Fix** A move locks both parents, and replaces nothing: if the name is taken, the copy becomes `NAME.2`. It compares every byte, read from the disk, before it
deletes the source. A repeat adopts an earlier copy only if that has every file that remains of the source.

**Rejected** Displacing a directory that has this source's origin file. After a restore, that may be the better copy. Opening the copy in place of the
comparison would keep a damaged store on a full disk.

**Cost** The store and its copy are read once more. The second of two concurrent moves fails, and must be repeated.

**Tests** The scenarios, and `move_continues_from_each_step_and_deletes_no_only_copy`.
