"""Fault: a coordinator loses its volume, and cannot reach its children during "A lost store". The
operator repairs that and repeats the block.

Expected (docs/runbook.md): the repeat puts the backup into service. With `--control`, the children
are reachable throughout.
"""

import os
import signal

from support.assertions import IS_CONTROL, check_promise, require
from support.deployment import Deployment, read_blocks

LOSS_SCRIPT = (
    'kill -KILL "$(cat coordinator.pid)"; '
    'while ps -L -o stat= "$(cat coordinator.pid)" | grep -qv Z; do sleep 0.1; done; '
    "rm -r coordinator; tar -xf backup/coordinator.tar"
)


def test_repeated_lost_store_block_skips_recovery():
    with Deployment() as deployment:
        deployment.run_section("deployment", "The ceremony")
        deployment.run_section("runbook", "What to back up")
        require(deployment.sign_message()[0] == 0, "no signature")
        status, output = deployment.run_script("operator", LOSS_SCRIPT)
        require(status == 0, output)

        def signal_children(signal_number):
            for path in ("alice/signer.pid", "carol/group.pid"):
                os.kill(int((deployment.root / path).read_text()), signal_number)

        [(_, script)] = read_blocks("runbook", "A lost store")
        script = script.replace("--retry 60", "--retry 8")
        if not IS_CONTROL:
            signal_children(signal.SIGSTOP)
        status, output = deployment.run_script("operator", script)
        require((status == 0) == IS_CONTROL, output)
        signal_children(signal.SIGCONT)
        status, output = deployment.run_script("operator", script)
        is_refused = deployment.read_metric("operator", 9103, "nestsig_store_refused") == 1
    check_promise(
        status == 0 and not is_refused,
        f"the repeat exits with {status}, and the store is refused: {is_refused}\n{output}",
    )
