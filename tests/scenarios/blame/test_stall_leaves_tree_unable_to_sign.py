"""A tree must sign again after a stall has ended, while a load far below its capacity continues.

The link to the group `outer` has a round trip of 200 ms. An HTTP client sends 400 sessions per
second, and the leaf `c` is paused from 3 s to 9 s. At least 99% of the sessions that start from 15
s to 25 s must be signed, in each of three rounds. With --control the leaf is not paused.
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

RATE, DURATION_S = 400, 25


async def run_load(cluster, prefix):
    [client] = create_clients(cluster)
    pauses = [] if IS_CONTROL else [pause_process(get_process(cluster, "c"), 3, 6)]
    return (
        await asyncio.gather(
            send_at_rate(client, RATE, create_sessions(prefix, RATE * DURATION_S)), *pauses
        )
    )[0]


def test_stall_leaves_tree_unable_to_sign():
    with Cluster(write_small_topology()) as cluster:
        proxy = LinkProxy(cluster)
        proxy.route_child(get_process(cluster, "coordinator"), get_process(cluster, "outer"), 100)
        time.sleep(2)
        cluster.wait_until_signing("t")
        for index in range(3):
            answers = asyncio.run(run_load(cluster, f"s{index}-"))
            print(
                "signed in each second:",
                [
                    sum("signature" in answer for answer in answers[second * RATE :][:RATE])
                    for second in range(DURATION_S)
                ],
            )
            outcomes = count_answers(answers[15 * RATE :])
            has_recovered = outcomes.get("signed", 0) >= 0.99 * sum(outcomes.values())
            if not has_recovered:
                break
    check_promise(
        has_recovered,
        f"outcomes of round {index + 1} at {RATE} sessions/s, from 15 s to {DURATION_S} s: "
        f"{outcomes}",
    )
