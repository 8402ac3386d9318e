# The file limit failed a read of a nearly full store

**Found by** a model tester (the stores' fixes), as a lead.

**Scripts** `file_limit_fails_read_of_full_store`.

**Symptom** On a nearly full disk, an export or backup failed with "No such file or directory" when a purge ran meanwhile.

**Cause** Without a checkpoint, only an open descriptor keeps a table file readable. The command opened all of them only if they were fewer than half of its soft
`RLIMIT_NOFILE`, usually 512.

**Fix** It raises that limit to the hard one, and uses all but 24 descriptors. A store with even more files can still fail such a read.

**Cost** None.

**Tests** The script's scenario.
