"""A session that lacks a stopped leaf must be recorded as failed and name that leaf, given an ample
timeout.

The link to the group `outer` has a round trip of 80 ms, and its leaf `c` is killed. The manual's
remedy for a path that ends early is to raise `timeout_ms`, so a session with 20 s must answer
`failed` with the path `outer/c`. A session with the default timeout is only printed. With --control
the round trip is 20 ms.
"""

import asyncio
import time

from support.api import count_answers, describe_answer, send_long_request
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import Cluster, write_small_topology
from support.http2 import create_clients, create_sessions, send_at_rate
from support.link_proxy import LinkProxy
from support.processes import get_process


def test_stopped_leaf_below_distant_group_is_not_named():
    with Cluster(write_small_topology()) as cluster:
        proxy = LinkProxy(cluster)
        proxy.route_child(
            get_process(cluster, "coordinator"),
            get_process(cluster, "outer"),
            10 if IS_CONTROL else 40,
        )
        time.sleep(2)
        cluster.wait_until_signing("t")
        warm_up = count_answers(
            asyncio.run(
                send_at_rate(create_clients(cluster)[0], 50, create_sessions("warm-up-", 100))
            )
        )
        require(set(warm_up) == {"signed"}, f"{warm_up}")
        cluster.kill_process(get_process(cluster, "c"))
        time.sleep(2)
        outcomes = {
            timeout_ms: describe_answer(
                send_long_request(
                    cluster,
                    "PUT",
                    f"/v1/sessions/s{timeout_ms}",
                    {"tree": "t", "message": "00", "timeout_ms": timeout_ms},
                )
            )
            for timeout_ms in (2000, 20000)
        }
    check_promise(
        outcomes[20000].startswith("failed outer/c:"),
        f"outcomes by timeout_ms while outer/c is stopped: {outcomes}",
    )
