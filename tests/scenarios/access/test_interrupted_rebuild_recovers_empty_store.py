"""Fault: step 3 of "A compromised coordinator" is interrupted after `init` has created an empty
store, and step 4 accepts that store.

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
        for owners, script in read_blocks("runbook", "A compromised coordinator"):
            if "nestsig init coordinator" in script:
                initialization = script.split("    rm -r incomplete-coordinator/store")[0]
                first_run = script if IS_CONTROL else initialization + "fi )"
                require(deployment.run_script("operator", first_run)[0] == 0, "the first run")
                status, output = deployment.run_script("operator", script)
                require(status == 0, output)
                continue
            for owner in owners:
                status, output = deployment.run_script(owner, script)
                require(status == 0, output)
        require(wait_until(lambda: deployment.sign_message()[0] == 0, 10), "no signature")
        status, output = sign_payment("02")
    check_promise(status != 0, f"an ID in the backup was signed for another message:\n{output}")
