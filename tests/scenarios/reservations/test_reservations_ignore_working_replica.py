"""Reservations must move to a working replica, as ordinary sessions do.

The first replica of the group `outer` is cut off from its child `c`, and still answers its parent.
The second replica reaches every child. From 4 s into the partition, every reservation must succeed.
With --control the first replica is killed instead.
"""

import asyncio
import time

from support.api import count_answers
from support.assertions import IS_CONTROL, check_promise
from support.cluster import Cluster, write_small_topology
from support.http2 import create_clients, create_sessions, send_at_rate
from support.link_proxy import LinkProxy
from support.processes import get_process


async def run_load(cluster):
    [client] = create_clients(cluster)
    reservations = [
        ("PUT", f"/v1/nonces/n{index}", {"tree": "t", "channel": 1}) for index in range(60)
    ]
    return await asyncio.gather(
        send_at_rate(client, 50, create_sessions("s", 600)), send_at_rate(client, 5, reservations)
    )


def test_reservations_ignore_working_replica():
    with Cluster(write_small_topology(), "--allow-counterparty", "--group-replicas", 2) as cluster:
        proxy, group = LinkProxy(cluster), get_process(cluster, "outer", 0)
        link = proxy.route_child(group, get_process(cluster, "c"))
        time.sleep(1)
        cluster.wait_until_signing("t")
        cluster.kill_process(group) if IS_CONTROL else proxy.set_mode([link], "refuse")
        sessions, reservations = asyncio.run(run_load(cluster))
    outcomes = count_answers(reservations[20:])
    check_promise(
        set(outcomes) == {"ok"},
        "from 4 s to 12 s after the fault, ordinary sessions: "
        f"{count_answers(sessions[200:])}; reservations: {outcomes}",
    )
