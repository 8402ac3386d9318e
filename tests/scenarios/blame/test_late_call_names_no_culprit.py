"""Every session that ends without a signature because a leaf was down must name a subtree.

The link to the group `outer` has a round trip of 100 ms. Its leaf `c` is killed, and restarted
after 2.5 s of 800 sessions per second, up to 8 times. Each `outcome_unknown` that the signers
caused must have a culprit. With --control the leaf restarts after the load.
"""

import asyncio
import time

import pytest

from support.api import count_answers, describe_answer
from support.assertions import IS_CONTROL, check_promise
from support.cluster import Cluster, write_small_topology
from support.concurrency import start_thread
from support.http2 import create_clients, create_sessions, send_at_rate
from support.link_proxy import LinkProxy
from support.processes import get_process

pytestmark = pytest.mark.under_load

RATE = 800


def run_load(cluster, prefix):
    return asyncio.run(
        send_at_rate(create_clients(cluster)[0], RATE, create_sessions(prefix, 3 * RATE))
    )


def test_late_call_names_no_culprit():
    with Cluster(write_small_topology()) as cluster:
        proxy, leaf, answers = LinkProxy(cluster), get_process(cluster, "c"), []
        proxy.route_child(get_process(cluster, "coordinator"), get_process(cluster, "outer"), 50)
        time.sleep(2)
        for index in range(8):
            cluster.wait_until_signing("t")
            cluster.kill_process(leaf)
            wait_for_answers = start_thread(run_load, cluster, f"s{index}-")
            wait_for_answers() if IS_CONTROL else time.sleep(2.5)
            cluster.restart_process(leaf)
            answers += wait_for_answers()
            messages = [
                answer["error"]["message"]
                for answer in answers
                if describe_answer(answer) == "outcome_unknown"
                and "store" not in answer["error"]["message"]
            ]
            if messages:
                break
    print("outcomes:", count_answers(answers))
    print(
        f"{len(messages)} sessions name no culprit after {index + 1} restarts",
        *set(messages),
        sep=": ",
    )
    check_promise(not messages, f"{messages=}")
