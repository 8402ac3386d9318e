"""Fault: "A lost store" does not see that `store.lost` is a dangling link, so a repeat kills the
recovered coordinator.

Expected: the coordinator still signs. With `--control` the store was never moved to another volume.
"""

import shutil

from support.assertions import IS_CONTROL, check_promise, require
from support.concurrency import wait_until
from support.deployment import Deployment, read_blocks


def test_repeated_restore_block_stops_coordinator():
    with Deployment() as deployment:
        deployment.run_section("deployment", "The ceremony")
        deployment.run_section("runbook", "What to back up")
        if not IS_CONTROL:
            deployment.run_section("runbook", "A full disk")
        shutil.rmtree(
            deployment.root
            / "operator"
            / ("coordinator/store" if IS_CONTROL else "large-volume/store")
        )
        deployment.run_section("runbook", "A lost store")
        require(
            wait_until(lambda: deployment.sign_message()[0] == 0, 10),
            "the recovered coordinator does not sign",
        )
        results = [
            deployment.run_script("operator", script)
            for _, script in read_blocks("runbook", "A lost store")
        ]
        is_signing = wait_until(lambda: deployment.sign_message()[0] == 0, 5)
    check_promise(is_signing, f"the coordinator is down after the repeat: {results}")
