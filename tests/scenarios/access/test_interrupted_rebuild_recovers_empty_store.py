"""Fault: "A compromised coordinator" ends before the restore, after `init` has created an empty
store, and the remaining commands start the coordinator on that store.

Expected (docs/runbook.md): repeating a block loses nothing, so an ID in the backup is not signed
again. With `--control`, the first run is not interrupted.
"""

from support.assertions import IS_CONTROL, check_promise, require
from support.concurrency import wait_until
from support.deployment import Deployment, read_blocks


def test_interrupted_rebuild_recovers_empty_store():
    with Deployment() as deployment:

        def sign_payment(message):
            return deployment.run_script(
                "operator",
                "nestsig sign --cluster client/cluster.json --tree custody "
                f"--session-id payment --message {message}",
            )

        deployment.run_section("deployment", "The ceremony")
        require(sign_payment("01")[0] == 0, "no signature")
        deployment.run_section("runbook", "What to back up")
        deployment.run_section("runbook", "A compromised coordinator")
        [(_, script)] = read_blocks("runbook", "A lost store")
        if not IS_CONTROL:
            first_run = script.replace("coordinator.backup", "missing.backup")
            deployment.run_script("operator", first_run.replace("--retry 60", "--retry 2"), "")
            status, output = sign_payment("02")
            check_promise(status != 0, f"the empty store has signed an ID in the backup:\n{output}")
        deployment.run_section("runbook", "A lost store")
        require(wait_until(lambda: deployment.sign_message()[0] == 0, 10), "no signature")
        status, output = sign_payment("02")
    check_promise(status != 0, f"an ID in the backup was signed for another message:\n{output}")
