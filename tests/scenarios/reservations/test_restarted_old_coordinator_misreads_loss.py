"""During an upgrade, a reservation is found lost at `outer/inner/d` while the coordinator of
8f30687 (from NESTSIG_RELEASED_DIR) is down.

Expected: after its start, a session with that nonce names a path of node names there, and the whole
path on an upgraded coordinator. With `--control`, it starts as an upgraded coordinator.
"""

import os
from pathlib import Path

import pytest

from support.api import get_culprit_paths, send_long_request
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import create_completions
from support.cluster import Cluster, write_small_topology
from support.concurrency import wait_until
from support.processes import get_process, is_ready, read_log_tail, restart_with_log, stop_process


@pytest.mark.skipif("NESTSIG_RELEASED_DIR" not in os.environ, reason="needs an earlier release")
def test_restarted_old_coordinator_misreads_loss() -> None:
    with Cluster(write_small_topology(), "--allow-counterparty", "--coordinators", 3) as cluster:
        [body] = create_completions(cluster, 1)
        coordinator, signer = get_process(cluster, "coordinator", 2), get_process(cluster, "d")
        stop_process(coordinator)
        cluster.kill_process(signer)
        restart_with_log(cluster, signer)
        cluster.wait_until_signing("t")
        query = send_long_request(cluster, "GET", f"/v1/nonces/{body['nonce_id']}")
        require(query.get("state") == "lost", f"{query=}")
        if not IS_CONTROL:
            coordinator["command"][0] = Path(os.environ["NESTSIG_RELEASED_DIR"]) / "nestsig-8f30687"
        restart_with_log(cluster, coordinator)
        require(wait_until(lambda: is_ready(coordinator), 15), read_log_tail(coordinator))
        [new_path], [old_path] = (
            get_culprit_paths(
                send_long_request(
                    cluster, "PUT", f"/v1/counterparty-sessions/c{index}", body, index
                )
            )
            for index in (1, 2)
        )
    check_promise(
        list(new_path) == ["outer", "inner", "d"] and old_path[0] == "outer",
        f"{new_path=}, {old_path=}",
    )
