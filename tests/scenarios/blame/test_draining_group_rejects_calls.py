"""Sessions that wait for a group that is shutting down must name it, and must not be rejected as
overload.

The only replica of the group `outer` has a round trip of 50 ms to its leaf `c`. Under 50 ordinary
sessions per second and 50 with reserved nonces, it gets SIGTERM. While it drains, it signs with
reserved nonces and issues no others. No ordinary session may answer `overloaded`, which names no
culprit. With --control there are no sessions with reserved nonces.
"""

import asyncio
import os
import signal
import time

import pytest

from support.api import count_answers
from support.assertions import IS_CONTROL, check_promise
from support.channels import create_completions
from support.cluster import Cluster, write_small_topology
from support.http2 import create_clients, create_sessions, send_at_rate
from support.link_proxy import LinkProxy
from support.processes import get_process

pytestmark = pytest.mark.under_load

RATE, DURATION_S = 50, 7


async def terminate_process(process, delay_s):
    await asyncio.sleep(delay_s)
    os.kill(process["pid"], signal.SIGTERM)


async def run_load(cluster, bodies):
    [client] = create_clients(cluster)
    claims = [
        ("PUT", f"/v1/counterparty-sessions/c{index}", body) for index, body in enumerate(bodies)
    ]
    return (
        await asyncio.gather(
            send_at_rate(client, RATE, create_sessions("s", RATE * DURATION_S)),
            send_at_rate(client, RATE, claims),
            terminate_process(get_process(cluster, "outer"), 2),
        )
    )[0]


def test_draining_group_rejects_calls():
    with Cluster(write_small_topology(), "--allow-counterparty") as cluster:
        proxy = LinkProxy(cluster)
        proxy.route_child(get_process(cluster, "outer"), get_process(cluster, "c"), 25)
        time.sleep(2)
        cluster.wait_until_signing("t")
        outcomes = count_answers(
            asyncio.run(
                run_load(
                    cluster, [] if IS_CONTROL else create_completions(cluster, RATE * DURATION_S)
                )
            )
        )
    check_promise(
        not any(outcome.startswith("overloaded") for outcome in outcomes),
        f"outcomes of the ordinary sessions: {outcomes}",
    )
