"""During an upgrade, a coordinator of 8f30687 must answer correctly from the nonce records that an
upgraded peer writes.

1. The upgraded coordinator releases an ID without a reservation. A repeat and a query on the other
must answer `not_found`. 2. The upgraded coordinator finds a reservation lost at `outer/inner/d`.
Another session with that nonce on the other coordinator must record a culprit path of node names.
With --control no coordinator runs 8f30687, which must be in NESTSIG_RELEASED_DIR.
"""

import functools
import os
from pathlib import Path

import pytest

from support.api import get_culprit_paths, get_error_code, send_long_request
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import create_completions
from support.cluster import Cluster, write_small_topology
from support.concurrency import wait_until
from support.processes import get_process, is_ready, read_log_tail, restart_with_log


@pytest.mark.skipif("NESTSIG_RELEASED_DIR" not in os.environ, reason="needs an earlier release")
def test_old_coordinator_misreads_new_records():
    with Cluster(write_small_topology(), "--allow-counterparty", "--coordinators", 3) as cluster:
        [body] = create_completions(cluster, 1)
        coordinator = get_process(cluster, "coordinator", 2)
        if not IS_CONTROL:
            coordinator["command"][0] = str(
                Path(os.environ["NESTSIG_RELEASED_DIR"]) / "nestsig-8f30687"
            )
        for process in (coordinator, get_process(cluster, "d")):
            cluster.kill_process(process)
            restart_with_log(cluster, process)
            require(wait_until(functools.partial(is_ready, process), 15), read_log_tail(process))
        cluster.wait_until_signing("t")
        answers = [
            send_long_request(cluster, method, "/v1/nonces/unused", None, index)
            for method, index in (("DELETE", 0), ("DELETE", 2), ("GET", 2))
        ]
        paths = [
            get_culprit_paths(
                send_long_request(
                    cluster, "PUT", f"/v1/counterparty-sessions/c{index}", body, index
                )
            )
            for index in (0, 2)
        ]
    print("release, repeat and query:", [answer.get("error") for answer in answers])
    print("culprit paths on coordinators 0 and 2:", paths)
    check_promise(
        set(map(get_error_code, answers)) == {"not_found"}
        and all(path[0] == "outer" for answer_paths in paths for path in answer_paths),
        f"{answers=}, {paths=}",
    )
