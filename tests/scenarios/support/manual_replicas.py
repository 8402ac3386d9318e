"""Replicas of the signer `bob` that the command blocks of docs/deployment.md create."""

from support.assertions import require
from support.concurrency import wait_until
from support.deployment import read_blocks


def add_replica(deployment, number):
    """Run the manual's section "Add a replica" for the replica `number` of `bob`."""
    replacements = {"-2": f"-{number}", ":7111": f":71{number - 1}1", ":9111": f":91{number - 1}1"}
    for owners, script in read_blocks("deployment", "Add a replica"):
        for old, new in replacements.items():
            script = script.replace(old, new)
        for owner in owners:
            status, output = deployment.run_script(owner.replace("-2", f"-{number}"), script)
            require(status == 0, f"a block exited with {status} for {owner}: {output[-400:]!r}")


def can_sign_in_treasury(deployment, timeout_s):
    return wait_until(lambda: deployment.sign_message(tree="treasury")[0] == 0, timeout_s)
