# An expired certificate blocked a backup

**Found by** a model tester (the stores' fixes).

**Scripts** `expired_certificate_blocks_backup`.

**Symptom** `store backup --config` of an embedded store exited with 1.

**Cause** Its new collection of bookmarks loads the TLS files.

**Fix** It warns, and checks the directory against the bookmark file alone.

**Cost** None.

**Tests** The script's scenario.
