"""A session that starts after a partition has ended must not be recorded as failed against a
healthy node.

A TCP proxy resets every connection from the coordinator to the signer `a` for 2.5 s. Afterwards
sessions with reserved nonces and the default timeout start, and ordinary ones with a timeout of 300
ms. No process restarts, so a repeat of each must be signed. With --control they start 2 s later.
"""

import asyncio
import time

from support.api import count_answers
from support.assertions import IS_CONTROL, check_promise
from support.channels import create_completions
from support.cluster import Cluster, write_small_topology
from support.http2 import create_clients, create_sessions, send_at_rate
from support.link_proxy import LinkProxy
from support.processes import get_process


async def run_sessions(cluster, proxy, link, bodies):
    [client] = create_clients(cluster)
    await client.send_call("GET", "/v1/ping")
    claims = [
        ("PUT", f"/v1/counterparty-sessions/c{index}", body) for index, body in enumerate(bodies)
    ]
    proxy.set_mode([link], "refuse")
    await asyncio.sleep(2.5)
    proxy.set_mode([link], "pass")
    await asyncio.sleep(2.05 if IS_CONTROL else 0.05)
    await asyncio.gather(
        send_at_rate(client, 20, claims),
        send_at_rate(client, 20, create_sessions("s", 20, timeout_ms=300)),
    )
    await asyncio.sleep(2)
    return [
        count_answers(await send_at_rate(client, 100, requests))
        for requests in (claims, create_sessions("s", 20))
    ]


def test_redial_backoff_blames_recovered_node():
    with Cluster(write_small_topology(), "--allow-counterparty") as cluster:
        proxy = LinkProxy(cluster)
        link = proxy.route_child(get_process(cluster, "coordinator"), get_process(cluster, "a"))
        time.sleep(2)
        claimed, ordinary = asyncio.run(
            run_sessions(cluster, proxy, link, create_completions(cluster, 20))
        )
    check_promise(
        claimed.keys() | ordinary.keys() == {"signed"},
        f"sessions that started after the partition, with reserved nonces: {claimed}; "
        f"ordinary: {ordinary}",
    )
