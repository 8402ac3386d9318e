"""Expected: a repeat does not name a node that has been healthy for several seconds.

Coordinator 0 stops during a session with a reserved nonce, and a repeat runs for 10 s on
coordinator 1. The link to the signer `c` is held for the first 2 s, and the link to `b` from then
on. With `--control`, the link to `c` recovers before the repeat.
"""

import time

from support.api import get_culprit_paths, send_long_request
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import create_completions, watch_signatures
from support.cluster import Cluster, write_small_topology
from support.concurrency import start_thread, wait_until
from support.link_proxy import LinkProxy
from support.processes import get_process

SESSION_PATH = "/v1/counterparty-sessions/payment"


def test_repeat_names_culprit_of_ended_fault() -> None:
    with Cluster(write_small_topology(), "--allow-counterparty", "--coordinators", 3) as cluster:
        proxy, group = LinkProxy(cluster), get_process(cluster, "outer")
        first_link = proxy.route_child(group, get_process(cluster, "c"))
        second_link = proxy.route_child(
            get_process(cluster, "coordinator", 1), get_process(cluster, "b")
        )

        def move_fault() -> None:
            proxy.set_mode([second_link], "hold")
            proxy.set_mode([first_link], "pass")

        time.sleep(1)
        cluster.wait_until_signing("t")
        (body,) = create_completions(cluster, 1, timeout_ms=10000)
        has_signed = watch_signatures(get_process(cluster, "a"))
        has_recovered = watch_signatures(get_process(cluster, "c"))
        proxy.set_mode([first_link], "hold")
        start_thread(cluster.send_request, "PUT", SESSION_PATH, body, 0)
        require(wait_until(has_signed, 8), "`a` did not sign")
        cluster.kill_process(cluster.find_processes("coordinator")[0])
        if IS_CONTROL:
            move_fault()
        get_answer = start_thread(send_long_request, cluster, "PUT", SESSION_PATH, body, 1)
        time.sleep(2)
        move_fault()
        require(wait_until(has_recovered, 10), "`c` does not sign")
        restored_at = time.monotonic()
        answer = get_answer()
        healthy_s = time.monotonic() - restored_at
    require(healthy_s > 3, f"the repeat has ended too early: {healthy_s=:.1f}, {answer=}")
    check_promise(
        ["outer", "c"] not in get_culprit_paths(answer),
        f"{healthy_s:.1f} s after `c` has signed again, the repeat answers {answer}",
    )
