"""Expected (S18): the copy of the first run's `backup.passphrase` opens every later backup of a
signer.

Fault: the owner keeps the passphrase apart, and forgets to bring it back for a `backup save` that
also names a new replica. The command fails for the old signer, and is repeated. `--control` has no
new replica.
"""

import shutil

from support.assertions import IS_CONTROL, check_promise, require
from support.deployment import Deployment

SAVE = "nestsig backup save --output-dir backup --backup-passphrase-file backup.passphrase signer"
RESTORE = """nestsig backup restore --dir restored --file backup/signer.backup \
    --backup-passphrase-file ../offline.passphrase --identity-file identity.key"""


def test_new_replica_replaces_backup_passphrase():
    with Deployment() as deployment:
        deployment.run_section("deployment", "The ceremony")
        require(deployment.run_script("bob", SAVE)[0] == 0, "the first backup failed")
        shutil.move(
            deployment.root / "bob/backup.passphrase", deployment.root / "offline.passphrase"
        )
        if not IS_CONTROL:
            deployment.run_section("deployment", "Add a tree")
            deployment.run_section("deployment", "Add a replica")
        command = SAVE if IS_CONTROL else f"{SAVE} signer-2"
        results = [deployment.run_script("bob", command) for _ in range(2)]
        status, output = deployment.run_script("bob", RESTORE)
    check_promise(status == 0, f"after {results}, the kept passphrase gives: {output!r}")
