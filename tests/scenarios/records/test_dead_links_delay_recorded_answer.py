"""Expected: a repeat of a signed session returns its signature while the store is healthy.

The packets of a member's open links to its children are dropped, as by a firewall that has lost its
state. New connections work. With `--control`, no packet is dropped.
"""

import time

from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.tcp_proxy import drop_packets, insert_proxies


def test_dead_links_delay_recorded_answer() -> None:
    with create_two_signer_cluster("--coordinators", 3) as cluster:
        coordinator = cluster.find_processes("coordinator")[0]
        proxies = insert_proxies(coordinator, "a") + insert_proxies(coordinator, "b")
        time.sleep(2)
        cluster.wait_until_signing("t")
        require("signature" in cluster.sign("payment", "t", b"m"), "no signature")
        time.sleep(1)
        sockets = [connection for proxy in proxies for connection in proxy.sockets]
        with drop_packets([] if IS_CONTROL else sockets):
            answer = cluster.sign("payment", "t", b"m")
        check_promise("signature" in answer, f"the repeat answers {answer}")
