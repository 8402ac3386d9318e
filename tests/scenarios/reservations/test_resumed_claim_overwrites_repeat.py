"""A short pause of one coordinator must not fail a session that its repeat on another coordinator
is signing.

Sessions with reserved nonces run on coordinator 0 over a link with a round trip of 400 ms. It is
paused for 0.7 s, and after 200 ms the open calls are repeated on coordinator 1, as the client
libraries do. No process stops, so every session must be signed. With --control nothing is repeated
before the first call ends.
"""

import asyncio
import time

from support.api import count_answers
from support.assertions import IS_CONTROL, check_promise
from support.channels import create_completions
from support.cluster import Cluster, write_small_topology
from support.http2 import create_clients, send_at_rate
from support.link_proxy import LinkProxy
from support.processes import get_process, pause_process

ROUND_COUNT, SESSION_COUNT = 6, 60


async def run_round(cluster, requests):
    (first, second, _), coordinator, tasks = (
        create_clients(cluster),
        get_process(cluster, "coordinator", 0),
        [],
    )
    await asyncio.gather(*(client.send_call("GET", "/v1/ping") for client in (first, second)))
    for request in requests:
        tasks.append(asyncio.create_task(first.send_call(*request)))
        await asyncio.sleep(0.002)
    pause = asyncio.create_task(pause_process(coordinator, 0, 0.7))
    await asyncio.sleep(0.2)
    await asyncio.gather(
        pause,
        *tasks,
        *([] if IS_CONTROL else [second.send_call(*request) for request in requests[-10:]]),
    )
    await asyncio.sleep(1.5)
    return await send_at_rate(second, 100, requests)


def test_resumed_claim_overwrites_repeat():
    with Cluster(write_small_topology(), "--allow-counterparty", "--coordinators", 3) as cluster:
        proxy = LinkProxy(cluster)
        link = proxy.route_child(get_process(cluster, "outer"), get_process(cluster, "c"))
        time.sleep(1)
        cluster.wait_until_signing("t")
        bodies = create_completions(cluster, ROUND_COUNT * SESSION_COUNT, timeout_ms=5000)
        requests = [
            ("PUT", f"/v1/counterparty-sessions/s{index}", body)
            for index, body in enumerate(bodies)
        ]
        proxy.set_mode([link], "pass", 200)
        answers = [
            answer
            for index in range(ROUND_COUNT)
            for answer in asyncio.run(
                run_round(cluster, requests[index * SESSION_COUNT :][:SESSION_COUNT])
            )
        ]
    check_promise(
        set(count_answers(answers)) == {"signed"},
        f"final outcomes after {ROUND_COUNT} pauses: {count_answers(answers)}",
    )
