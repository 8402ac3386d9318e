"""A session that lacks a leaf must name the responsible subtree by its deadline, also in a repeat.

The leaf `d` is down. A session with a timeout of 10 s is running, and is repeated with the default
timeout of 2 s. The repeat must name `outer` or a node below it. With --control the first call is
left out.
"""

import time

from support.api import get_culprit_paths, send_long_request
from support.assertions import IS_CONTROL, check_promise
from support.cluster import Cluster, write_small_topology
from support.concurrency import start_thread
from support.processes import get_process


def test_waiting_repeat_names_no_culprit():
    with Cluster(write_small_topology()) as cluster:
        cluster.wait_until_signing("t")
        cluster.kill_process(get_process(cluster, "d"))
        if not IS_CONTROL:
            start_thread(
                send_long_request,
                cluster,
                "PUT",
                "/v1/sessions/payment",
                {"tree": "t", "message": "00", "timeout_ms": 10000},
            )
        time.sleep(2)
        answer = cluster.sign("payment", "t", b"\0")
    check_promise(
        any(path[:1] == ["outer"] for path in get_culprit_paths(answer)),
        f"the call answers {answer.get('error')}",
    )
