"""Repeating a recorded session must return its signature on every coordinator.

Coordinator 0 loses its link to the signer `a` while a session with a timeout of 10 s starts there.
The client repeats the session on coordinator 1, which signs and records it. A further repeat on
coordinator 0, whose store is healthy, must return that signature. With --control the first call to
coordinator 0 is left out.
"""

import time

from support.api import describe_answer, send_long_request
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import Cluster, write_small_topology
from support.concurrency import start_thread
from support.link_proxy import LinkProxy
from support.processes import get_process


def test_repeat_misses_recorded_session():
    with Cluster(write_small_topology(), "--coordinators", 3) as cluster:
        proxy = LinkProxy(cluster)
        link = proxy.route_child(get_process(cluster, "coordinator", 0), get_process(cluster, "a"))
        time.sleep(1)
        cluster.wait_until_signing("t")
        proxy.set_mode([link], "refuse")
        time.sleep(0.2)
        request = ("PUT", "/v1/sessions/payment", {"tree": "t", "message": "00"})
        if not IS_CONTROL:
            start_thread(
                send_long_request, cluster, *request[:2], {**request[2], "timeout_ms": 10000}, 0
            )
        time.sleep(0.5)
        recorded = cluster.send_request(*request, coordinator=1)
        require("signature" in recorded, f"coordinator 1 answered {recorded}")
        time.sleep(0.5)
        lookup = cluster.send_request("GET", "/v1/sessions/payment", coordinator=0)
        repeat = cluster.send_request(*request, coordinator=0)
    check_promise(
        repeat.get("signature") == recorded["signature"],
        f"on coordinator 0, the lookup answers {describe_answer(lookup)}, and the repeat "
        f"answers {repeat.get('error') or 'signed'}",
    )
