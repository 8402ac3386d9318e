# The manual's blocks overwrote the backup passphrase

**Found by** a model tester (operator's tools).

**Scripts** `documented_blocks_destroy_backup_passphrase`.

**Symptom** After a repeated "What to back up", or "Add a replica", the signer's only backup no longer decrypted.

**Cause** Both blocks redirected a new passphrase over `backup.passphrase`. More generally, the blocks assumed one run in a shell
that stops at errors, and the tests ran them only in that way.

**Fix** The passphrase is generated only while neither it nor a backup exists, because an owner may have moved it away. A new
backup gets a temporary name, and the old one is kept under a numbered name. "Add a replica" uses a temporary backup and
passphrase. Blocks with dependent steps run in `( set -e ... )`. The blocks that replace a store, a coordinator or a signer move
the old directory aside once and delete nothing, and the guide starts a process only once. Rejected: letting `backup create`
generate a missing passphrase, which would silently change it for an owner who stores it elsewhere.

**Cost** Old backups accumulate until they are deleted. A repeated restore block fails instead of starting over.

**Tests** `runbook::first_passphrase_opens_the_latest_backup`. The other tests of `runbook` and `deployment_guide` run the blocks
twice, the second time without `set -e`.
