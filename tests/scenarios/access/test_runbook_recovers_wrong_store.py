"""Fault: the runbook's block "A lost store" restores the backup into `coordinator/store`, but
`store recover` accepts the directory that the configuration names. After the runbook's own "A full
disk", that is another one. If it holds an older copy, the block exits with 0 under `set -e`, the
backup is not in service, and the IDs in it are signed again.

Expected (docs/storage.md): promise 3 holds for the sessions in the backup, or the block fails and
the store stays refused. With `--control`, the store was never moved. Run it from the project's
root.
"""

import time

from support.assertions import IS_CONTROL, check_promise, require
from support.config import get_store_directory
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


def test_runbook_recovers_wrong_store():
    with Deployment() as deployment:

        def run_while_stopped(script):
            status, output = deployment.run_script(
                "operator", f"{STOP_SCRIPT}\n{script}\n{START_SCRIPT}\nsleep 1.5"
            )
            require(status == 0, f"{output}")
            wait_for_store_check(deployment.get_process("operator", 9103))

        def sign_payment(message):
            return deployment.run_script(
                "operator",
                f"nestsig sign --cluster client/cluster.json --tree custody "
                f"--session-id payment --message {message}",
            )

        deployment.run_section("deployment", "The ceremony")
        if not IS_CONTROL:
            deployment.run_section("runbook", "A full disk")
        store_directory = get_store_directory(
            {"data_dir": deployment.root / "operator/coordinator"}
        ).resolve()
        run_while_stopped(f"cp -a {store_directory} volume-snapshot")
        status, output = sign_payment("01")
        require(status == 0, f"{output}")
        time.sleep(0.5)
        deployment.run_section("runbook", "What to back up")
        run_while_stopped(f"rm -r {store_directory}; mv volume-snapshot {store_directory}")
        require(
            deployment.read_metric("operator", 9103, "nestsig_store_refused") == 1,
            "the older copy is not refused",
        )

        for _, script in read_blocks("runbook", "A lost store"):
            block_status, block_output = deployment.run_script("operator", script)
        status, output = sign_payment("02")
    check_promise(
        status != 0,
        f"the block exited with {block_status}, and an ID in the backup was signed "
        f"for another message:\n{block_output}",
    )
