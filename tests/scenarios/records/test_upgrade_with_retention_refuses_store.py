"""Fault: while some coordinators still run 972cbe9, their retention deletes an upgraded
coordinator's last position. The children keep its bookmark, so each coordinator that is upgraded
afterwards refuses the intact store as "an older copy".

Expected (CHANGELOG.md): a running 972cbe9 cluster can be upgraded one process at a time, whatever
the time between the restarts. With `--control`, the next coordinator is upgraded before
`retention_s` has passed.
"""

import os
import secrets
import time
from pathlib import Path

import pytest

from support.assertions import IS_CONTROL, check_promise
from support.cluster import create_two_signer_cluster
from support.commands import BINARY
from support.concurrency import wait_until
from support.processes import is_ready, read_log_tail, read_metric, restart_with_log, stop_process

RETENTION_S = 6


@pytest.mark.skipif("NESTSIG_RELEASED_DIR" not in os.environ, reason="needs an earlier release")
def test_upgrade_with_retention_refuses_store():
    cluster = create_two_signer_cluster("--coordinators", 3, "--retention-s", RETENTION_S)
    cluster.command[0] = Path(os.environ["NESTSIG_RELEASED_DIR"]) / "nestsig-972cbe9"
    with cluster:
        coordinators, refusals = cluster.find_processes("coordinator"), []
        for index, coordinator in enumerate(coordinators):
            stop_process(coordinator)
            coordinator["command"][0] = BINARY
            restart_with_log(cluster, coordinator)
            if not wait_until(lambda process=coordinator: is_ready(process), 10):
                refusals = [
                    line for line in read_log_tail(coordinator, 50).splitlines() if "ERROR" in line
                ]
                check_promise(
                    False,
                    f"coordinator {index} is not ready after its upgrade, and "
                    "nestsig_store_refused is "
                    f"{read_metric(coordinator, 'nestsig_store_refused')}: {refusals[-1:]}",
                )
            # The client keeps to the last coordinator.
            deadline = time.monotonic() + (
                3 * RETENTION_S if index == 0 and not IS_CONTROL else 0.5
            )
            while time.monotonic() < deadline:
                cluster.sign(secrets.token_hex(16), "t", b"x", coordinator=2)
                time.sleep(0.05)
        check_promise(
            all(
                "signature" in cluster.sign(f"last-{index}", "t", b"x", coordinator=index)
                for index in range(3)
            ),
            "no signature after the upgrade",
        )
