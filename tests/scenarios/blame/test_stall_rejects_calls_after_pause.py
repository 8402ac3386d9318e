"""A stall must reject nothing, far below capacity.

At 300 sessions per second, the leaf `d` is paused for 3 s. Just before that, the coordinator is
paused for 0.9 s. Sessions may fail or be late, but none may answer `overloaded`. With --control the
coordinator is not paused.
"""

import asyncio
import time

import pytest

from support.api import count_answers
from support.assertions import IS_CONTROL, check_promise
from support.cluster import Cluster, write_small_topology
from support.http2 import create_clients, create_sessions, send_at_rate
from support.link_proxy import LinkProxy
from support.processes import get_process, pause_process

pytestmark = pytest.mark.under_load


async def run_rounds(cluster):
    [client], answers = create_clients(cluster), []
    for index in range(3):
        pauses = [pause_process(get_process(cluster, "d"), 1.01, 3)]
        pauses += [] if IS_CONTROL else [pause_process(get_process(cluster, "coordinator"), 1, 0.9)]
        answers += (
            await asyncio.gather(
                send_at_rate(client, 300, create_sessions(f"s{index}-", 1500)), *pauses
            )
        )[0]
    return answers


def test_stall_rejects_calls_after_pause():
    with Cluster(write_small_topology()) as cluster:
        proxy = LinkProxy(cluster)
        proxy.route_child(get_process(cluster, "coordinator"), get_process(cluster, "outer"), 5)
        time.sleep(1)
        cluster.wait_until_signing("t")
        outcomes = count_answers(asyncio.run(run_rounds(cluster)))
    check_promise("overloaded" not in outcomes, f"outcomes of 4500 sessions: {outcomes}")
