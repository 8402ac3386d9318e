"""During an upgrade, an ID without a reservation is released while the coordinator of 8f30687 (from
NESTSIG_RELEASED_DIR) is down. Its peers have seen it run that release, or only the current one.

Expected: after its start, that coordinator answers a query of the ID with `not_found`. With
`--control`, it starts as an upgraded coordinator.
"""

import os
import time
from pathlib import Path

import pytest

from support.api import get_error_code, is_signed, send_long_request
from support.assertions import IS_CONTROL, check_promise, known_issue, require
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.processes import get_process, is_ready, read_log_tail, restart_with_log, stop_process

STATUS_LIFETIME_S = 10


@pytest.mark.parametrize("was_old", [True, pytest.param(False, marks=known_issue)])
@pytest.mark.skipif("NESTSIG_RELEASED_DIR" not in os.environ, reason="needs an earlier release")
def test_restarted_old_coordinator_misreads_release(was_old: bool) -> None:
    with create_two_signer_cluster("--allow-counterparty", "--coordinators", 3) as cluster:
        cluster.wait_until_signing("t")
        coordinator = get_process(cluster, "coordinator", 2)

        def start_old_release() -> None:
            if not IS_CONTROL:
                coordinator["command"][0] = (
                    Path(os.environ["NESTSIG_RELEASED_DIR"]) / "nestsig-8f30687"
                )
            restart_with_log(cluster, coordinator)
            require(wait_until(lambda: is_ready(coordinator), 15), read_log_tail(coordinator))

        stop_process(coordinator)
        if was_old:
            start_old_release()
            # A shutdown takes at least 200 ms, in which it keeps sending statuses.
            require(wait_until(lambda: is_signed(cluster, coordinator=2), 15), "it does not sign")
            stop_process(coordinator)
            time.sleep(STATUS_LIFETIME_S + 1)
        cluster.wait_until_signing("t")
        release = send_long_request(cluster, "DELETE", "/v1/nonces/unused")
        require(get_error_code(release) == "not_found", f"{release=}")
        start_old_release()
        answer = send_long_request(cluster, "GET", "/v1/nonces/unused", None, 2)
    check_promise(get_error_code(answer) == "not_found", f"{answer=}")
