"""Fault: if `coordinator/store` is a volume's root, "A lost store" cannot move it, and a repeat
accepts the refused older copy instead of the backup.

Expected (docs/storage.md): promise 3 holds for the sessions in the backup, or the store stays
refused. With `--control`, the store is an ordinary directory.
"""

import time

from support.assertions import IS_CONTROL, check_promise, require
from support.deployment import Deployment, read_blocks
from support.processes import wait_for_store_check

STOP_SCRIPT = (
    'kill "$(cat coordinator.pid)"; '
    'while ps -L -o stat= "$(cat coordinator.pid)" | grep -qv Z; do sleep 0.1; done'
)
START_SCRIPT = (
    "nestsig coordinator --config coordinator/config.toml >> coordinator.log 2>&1 & "
    "echo $! > coordinator.pid"
)


def test_lost_store_block_recovers_older_volume():
    with Deployment() as deployment:

        def run_while_stopped(script):
            status, output = deployment.run_script(
                "operator", f"{STOP_SCRIPT}\n{script}\n{START_SCRIPT}\nsleep 1.5"
            )
            require(status == 0, output)
            wait_for_store_check(deployment.get_process("operator", 9103))

        def sign_payment(message):
            return deployment.run_script(
                "operator",
                "nestsig sign --cluster client/cluster.json --tree custody "
                f"--session-id payment --message {message}",
            )

        deployment.run_section("deployment", "The ceremony")
        mount_script = "" if IS_CONTROL else "mount --bind coordinator/store coordinator/store"
        run_while_stopped(f"{mount_script}\ncp -a coordinator/store volume-snapshot")
        require(sign_payment("01")[0] == 0, "no signature")
        time.sleep(0.5)
        deployment.run_section("runbook", "What to back up")
        run_while_stopped("rm -r coordinator/store/*; cp -a volume-snapshot/. coordinator/store")
        require(
            deployment.read_metric("operator", 9103, "nestsig_store_refused") == 1,
            "the older copy is not refused",
        )

        [(_, script)] = read_blocks("runbook", "A lost store")
        for _ in range(2):
            block_status, block_output = deployment.run_script("operator", script)
            require((block_status == 0) == IS_CONTROL, block_output)
        deployment.run_script("operator", f"{STOP_SCRIPT}\n{START_SCRIPT}\nsleep 1.5", "")
        early_status, _ = sign_payment("02")
        if not IS_CONTROL:
            run_while_stopped("umount coordinator/store")
            deployment.run_section("runbook", "A lost store")
        require(sign_payment("01")[0] == 0, "the backup is not in service")
        status, _ = sign_payment("02")
    check_promise(
        early_status != 0 and status != 0,
        f"the block ended with {block_status}, and an ID in the backup was signed for another "
        f"message:\n{block_output}",
    )
