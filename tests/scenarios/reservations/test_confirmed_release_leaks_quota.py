"""A release that answers `released` must free the signers' quota.

The link to the signer `a` is down while 20 reservations are released. The coordinator is restarted
with SIGTERM, and the link returns. No signer may be left with a reserved nonce. With --control the
coordinator is not restarted.
"""

import os
import signal
import time

from support.api import count_answers
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import create_completions
from support.cluster import Cluster, write_small_topology
from support.concurrency import wait_until
from support.link_proxy import LinkProxy
from support.processes import get_process, is_running, read_metric, restart_with_log


def test_confirmed_release_leaks_quota():
    with Cluster(write_small_topology(), "--allow-counterparty") as cluster:
        proxy, coordinator = LinkProxy(cluster), get_process(cluster, "coordinator")
        link = proxy.route_child(coordinator, get_process(cluster, "a"))
        time.sleep(1)
        create_completions(cluster, 20)
        proxy.set_mode([link], "refuse")
        releases = count_answers(
            cluster.send_request("DELETE", f"/v1/nonces/n{index}") for index in range(20)
        )
        if not IS_CONTROL:
            os.kill(coordinator["pid"], signal.SIGTERM)
            require(
                wait_until(lambda: not is_running(coordinator), 10), "the coordinator did not stop"
            )
            time.sleep(0.5)
            restart_with_log(cluster, coordinator)
        proxy.set_mode([link], "pass")
        cluster.wait_until_signing("t", 20)

        def count_held_nonces():
            return max(
                read_metric(p, r'nestsig_issued_nonces.*kind="reserved"')
                for p in cluster.find_processes("signer")
            )

        wait_until(lambda: count_held_nonces() == 0, 15)
        held_count = count_held_nonces()
    check_promise(
        held_count <= 20 - releases.get("released", 0),
        f"releases: {releases}; reserved nonces at a signer afterwards: {held_count:.0f}",
    )
