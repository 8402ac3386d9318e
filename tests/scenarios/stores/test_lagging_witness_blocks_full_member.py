"""Expected: a member with a full disk returns recorded answers, also with retention.

Trigger: a signer and a store witness are cut off from the leader, so the witness keeps a checkpoint
from before the retention horizon. Their links to the full member stall too, and then reopen. With
`--control` they are not cut off from the leader.
"""

import signal
import time

from support.api import wait_for_horizon
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import get_listen_address
from support.disk_faults import FaultyDisk
from support.link_proxy import LinkProxy
from support.processes import is_ready, wait_for_leader
from support.store_witnesses import find_store_witnesses


def test_lagging_witness_blocks_full_member():
    with create_two_signer_cluster("--coordinators", 3, "--retention-s", 2) as cluster:
        members, disks, proxies = cluster.find_processes("coordinator"), [], []
        targets = [*cluster.find_processes("signer", "b"), find_store_witnesses(cluster)[0]]
        for member in members:
            proxies.append(LinkProxy(cluster))
            for target in targets:
                proxies[-1].route_link(member, get_listen_address(target))
            disks.append(FaultyDisk(cluster, member))
            disks[-1].stop_process()
            disks[-1].start_process()
        leader = wait_for_leader(members)
        full = (leader + 1) % 3
        wait_for_horizon(cluster, members[leader])
        require("signature" in cluster.sign("payment", "t", b"m", leader), "no signature")
        time.sleep(1)
        disks[full].set_faults(write_errno=28, is_full=True)
        require(
            wait_until(lambda: not is_ready(members[full]), 10),
            "the member is ready on a full disk",
        )

        require("signature" in cluster.sign("other", "t", b"m", leader), "no signature")
        time.sleep(0.5)
        if not IS_CONTROL:
            proxies[leader].process.send_signal(signal.SIGSTOP)
        require(
            "error" not in cluster.send_request("DELETE", "/v1/sessions/other", coordinator=leader),
            "no erasure",
        )
        proxies[full].process.send_signal(signal.SIGSTOP)
        time.sleep(9)
        proxies[full].process.send_signal(signal.SIGCONT)
        time.sleep(3)
        proxies[leader].process.send_signal(signal.SIGCONT)
        time.sleep(3)

        def get_session():
            return cluster.send_request("GET", "/v1/sessions/payment", coordinator=full)

        is_served = wait_until(lambda: "signature" in get_session(), 10)
        check_promise(
            is_served,
            "with all links restored, the full member answers: "
            f"{'the signature' if is_served else get_session()}",
        )
