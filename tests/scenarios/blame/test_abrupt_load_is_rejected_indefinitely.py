"""A load far below capacity must be signed, however it began.

The link to the group `outer` has a round trip of 450 ms, under a quarter of the timeout. A load of
200 sessions per second starts at once, as after a coordinator's restart. From 20 s to 30 s after
its start, every session must be signed. With --control the load rises gradually to the same rate.
"""

import asyncio
import functools
import operator
import time

import pytest

from support.api import count_answers
from support.assertions import IS_CONTROL, check_promise
from support.cluster import Cluster, write_small_topology
from support.http2 import create_clients, create_sessions, send_at_rate
from support.link_proxy import LinkProxy
from support.processes import get_process

pytestmark = pytest.mark.under_load

RATE = 200


async def run_load(cluster):
    [client], tasks = create_clients(cluster), []
    for second in range(30):
        rate = min(RATE, int(10 * 1.2**second)) if IS_CONTROL else RATE
        tasks.append(
            asyncio.create_task(send_at_rate(client, rate, create_sessions(f"s{second}-", rate)))
        )
        await asyncio.sleep(1)
    return await asyncio.gather(*tasks)


def test_abrupt_load_is_rejected_indefinitely():
    with Cluster(write_small_topology()) as cluster:
        proxy = LinkProxy(cluster)
        proxy.route_child(get_process(cluster, "coordinator"), get_process(cluster, "outer"), 225)
        time.sleep(4)
        cluster.wait_until_signing("t")
        answers_per_second = asyncio.run(run_load(cluster))
    print(
        "unsigned sessions in each second:",
        [sum("error" in answer for answer in answers) for answers in answers_per_second],
    )
    outcomes = count_answers(functools.reduce(operator.iadd, answers_per_second[20:], []))
    check_promise(
        set(outcomes) == {"signed"}, f"outcomes at {RATE} sessions/s, from 20 s to 30 s: {outcomes}"
    )
