"""A partition must reject nothing far below capacity, also if it follows another one.

The link to the group `outer` has a round trip of 150 ms. At 300 sessions per second it delivers
nothing for 1.2 s, works for 0.1 s, and delivers nothing for 2.5 s. No connection closes. Sessions
may fail or be late, but none may answer `overloaded`, which names no culprit. With --control the
first partition is left out.
"""

import asyncio
import time

import pytest

from support.api import count_answers
from support.assertions import IS_CONTROL, check_promise
from support.cluster import Cluster, write_small_topology
from support.http2 import create_clients, create_sessions, send_at_rate
from support.link_proxy import LinkProxy
from support.processes import get_process

pytestmark = pytest.mark.under_load

RATE, ONE_WAY_DELAY_MS = 300, 75
SCHEDULE = [
    ("pass", 3),
    ("pass" if IS_CONTROL else "hold", 1.2),
    ("pass", 0.1),
    ("hold", 2.5),
    ("pass", 0),
]


async def apply_schedule(proxy, link):
    for mode, duration_s in SCHEDULE:
        proxy.set_mode([link], mode, ONE_WAY_DELAY_MS)
        await asyncio.sleep(duration_s)


async def run_load(cluster, proxy, link):
    [client] = create_clients(cluster)
    return (
        await asyncio.gather(
            send_at_rate(client, RATE, create_sessions("s", 10 * RATE)), apply_schedule(proxy, link)
        )
    )[0]


def test_repeated_partition_rejects_calls():
    with Cluster(write_small_topology()) as cluster:
        proxy = LinkProxy(cluster)
        link = proxy.route_child(
            get_process(cluster, "coordinator"), get_process(cluster, "outer"), ONE_WAY_DELAY_MS
        )
        time.sleep(2)
        cluster.wait_until_signing("t")
        outcomes = count_answers(asyncio.run(run_load(cluster, proxy, link)))
    check_promise(
        not any(outcome.startswith("overloaded") for outcome in outcomes),
        f"outcomes at {RATE} sessions/s: {outcomes}",
    )
