"""A repeat must not destroy a session that is running on another coordinator.

The link to the signer `c` has a round trip of 600 ms, and no node has a fault. A session with a
reserved nonce and a timeout of 5 s starts on coordinator 0. The same request is repeated on
coordinator 1 with a timeout of 400 ms. The repeat may answer `outcome_unknown`, but the session
must be signed. With --control the repeat goes to coordinator 0.
"""

import time

from support.api import count_answers, send_long_request
from support.assertions import IS_CONTROL, check_promise
from support.channels import create_completions
from support.cluster import Cluster, write_small_topology
from support.concurrency import start_thread
from support.link_proxy import LinkProxy
from support.processes import get_process


def test_repeat_interrupts_running_claim():
    with Cluster(write_small_topology(), "--allow-counterparty", "--coordinators", 3) as cluster:
        proxy, outcomes = LinkProxy(cluster), []
        link = proxy.route_child(get_process(cluster, "outer"), get_process(cluster, "c"))
        time.sleep(1)
        cluster.wait_until_signing("t")
        bodies = create_completions(cluster, 5, timeout_ms=5000)
        proxy.set_mode([link], "pass", 300)
        for index, body in enumerate(bodies):
            path = f"/v1/counterparty-sessions/s{index}"
            get_answer = start_thread(send_long_request, cluster, "PUT", path, body, 0)
            time.sleep(0.1)
            cluster.send_request(
                "PUT", path, {**body, "timeout_ms": 400}, coordinator=0 if IS_CONTROL else 1
            )
            outcomes.append(get_answer())
    check_promise(
        set(count_answers(outcomes)) == {"signed"},
        f"answers to the first calls: {count_answers(outcomes)}",
    )
