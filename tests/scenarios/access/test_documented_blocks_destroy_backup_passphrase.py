"""Fault: the runbook's block "What to back up" and the guide's block "Add a replica" both write a
new random passphrase over `backup.passphrase`, which is the only secret that opens
`backup/signer.backup`. After either runs on top of an earlier backup, and exits with status 0,
"Replacing a signer" cannot decrypt that backup. After a repeated "What to back up", no copy of the
key is left.

Expected: a signer is still restored by the runbook after the owner repeats the backup block, as the
runbook demands "after each change", or follows "Add a replica". With `--control`, neither is run
after the first backup.
"""

from support.assertions import IS_CONTROL, check_promise
from support.concurrency import wait_until
from support.deployment import Deployment, read_blocks


def read_owner_block(page, heading, owner):
    return next(script for owners, script in read_blocks(page, heading) if owner in owners)


def test_documented_blocks_destroy_backup_passphrase():
    with Deployment() as deployment:
        deployment.run_section("deployment", "The ceremony")
        deployment.run_section("runbook", "What to back up")
        statuses = {}
        if not IS_CONTROL:
            # A shell into which the block is pasted does not stop at an error. The guide's block
            # runs without any.
            statuses["carol"], _ = deployment.run_script(
                "carol", read_owner_block("runbook", "What to back up", "carol"), shell_options=""
            )
            statuses["bob"], _ = deployment.run_script(
                "bob", read_owner_block("deployment", "Add a replica", "bob")
            )
        failures = []
        for owner, action in (("carol", "repeating the backup block"), ("bob", "adding a replica")):
            status, output = deployment.run_script(
                owner, read_owner_block("runbook", "Replacing a signer", "carol")
            )
            if status:
                failures.append(
                    f"after {action} (exit status {statuses.get(owner)}), the restore says "
                    f"{output.splitlines()[-1]!r}"
                )
        check_promise(not failures, "; ".join(failures))
        check_promise(
            wait_until(lambda: deployment.sign_message()[0] == 0, 20),
            "the restored signers do not sign",
        )
