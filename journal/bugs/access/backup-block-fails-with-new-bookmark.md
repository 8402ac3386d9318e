# The backup of a group's directory failed while it signed

**Found by** a model tester, as a lead.

**Scripts** backup_block_fails_with_new_bookmark

**Symptom** The block "What to back up" stopped without an archive, once in 2,000 runs under load.

**Cause** `tar` exits with 1 if a file changes while it is read, and a group overwrites `config.bookmarks` in place.

**Fix** The block accepts that status, as the coordinator's does. Status 2, of an unreadable file or a full disk, still stops it. A node skips a
bookmark line that it cannot parse.

**Cost** None.

**Tests** The scenario, which changes the file from `tar`'s checkpoints.
