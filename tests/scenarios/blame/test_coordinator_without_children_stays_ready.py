"""Fault: one of three coordinators loses its links to all children, and later gets them back.

Expected: meanwhile it is not ready and its responses say so, while its peers stay available. With
`--control`, the links stay open.
"""

import contextlib

from support.api import open_connection
from support.assertions import IS_CONTROL, check_promise
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.link_proxy import LinkProxy
from support.processes import is_ready


def test_coordinator_without_children_stays_ready():
    with create_two_signer_cluster("--coordinators", 3) as cluster:
        proxy, coordinators = LinkProxy(cluster), cluster.find_processes("coordinator")
        links = [
            proxy.route_child(coordinators[2], signer)
            for signer in cluster.find_processes("signer")
        ]

        def get_signals(index):
            with contextlib.closing(open_connection(cluster, index)) as connection:
                connection.request("GET", "/v1/ping")
                header = connection.getresponse().getheader("nestsig-unavailable")
            return is_ready(coordinators[index]), header is None

        def check_signals(is_last_available):
            expected = [(True, True), (True, True), (is_last_available, is_last_available)]
            check_promise(
                wait_until(lambda: list(map(get_signals, range(3))) == expected, 10),
                f"expected {expected}, got {list(map(get_signals, range(3)))}",
            )

        check_signals(True)
        if not IS_CONTROL:
            proxy.set_mode(links, "refuse")
        check_signals(IS_CONTROL)
        proxy.set_mode(links, "pass")
        check_signals(True)
