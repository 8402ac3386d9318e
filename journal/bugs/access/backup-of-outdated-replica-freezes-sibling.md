# The backup of an outdated replica restores as a freeze of the whole signer

**Found by** a model tester.

**Symptom** A replica on an older disk stops only itself. If it is backed up in that state, its restore starts as frozen, and its witnesses save that freeze for the signer's name.
A healthy sibling with a common witness is then frozen too, and 16 of 16 sessions are recorded as `failed`, although nobody has run `freeze`.

**Cause** The file `frozen` marks both states, and only its content tells them apart. `collect_backup` in `nestsig-ceremony/src/backup.rs` keeps only whether the file exists, and
`unpack_backup` writes it with the cause of an owner's freeze. `init replica --from` uses the same two functions.

**Fix** The backup keeps the cause, and an outdated replica is restored as outdated. It must stay stopped, since its new identity hides the older settings from its witnesses.

**Cost** Such a backup has a field that ceed05a4 rejects.

**Tests** The scenario `backup_of_outdated_replica_freezes_sibling`.
