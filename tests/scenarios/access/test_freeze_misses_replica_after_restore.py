"""Expected: `freeze` on the machine of any one replica stops the signer, or fails. With `--control`
the backup is made after the second replica was added.

Fault: the first replica is restored, as in the runbook, from the backup that the ceremony asks for.
Its descriptor predates the second replica, whose own witness never hears of the freeze.
"""

import time

from support.assertions import IS_CONTROL, check_promise, require
from support.deployment import Deployment
from support.manual_replicas import add_replica, can_sign_in_treasury

BACKUP = "nestsig backup save --output-dir backup --backup-passphrase-file passphrase signer"
RESTORE = """
nestsig process stop --kill signer
mv -T signer lost-signer
nestsig backup restore --dir signer --file backup/signer.backup \
    --backup-passphrase-file passphrase --identity-file identity.key
nestsig process start signer
"""


def test_freeze_misses_replica_after_restore():
    with Deployment() as deployment:

        def run_script(script):
            status, output = deployment.run_script("bob", script)
            require(status == 0, output)

        for heading in ("The ceremony", "Add a tree"):
            deployment.run_section("deployment", heading)
        run_script(BACKUP)
        add_replica(deployment, 2)
        if IS_CONTROL:
            run_script(BACKUP)
        run_script(RESTORE)
        time.sleep(2)
        require(can_sign_in_treasury(deployment, 30), "the tree does not sign")

        status, output = deployment.run_script("bob", "nestsig freeze --config signer/config.toml")
        time.sleep(5)
        run_script("nestsig process stop signer")
        time.sleep(1)
        signed_count = sum(deployment.sign_message(tree="treasury")[0] == 0 for _ in range(5))
    check_promise(
        status != 0 or signed_count == 0,
        f"freeze exited with 0 ({output!r}), but the second replica signs {signed_count} of 5",
    )
