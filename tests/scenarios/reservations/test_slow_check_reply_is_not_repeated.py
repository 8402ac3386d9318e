"""A leaf's delayed reply must not make a session with a reserved nonce miss its deadline.

Each of five leaves delays 3% of its replies by 3 s (`dev fault slow`, which needs the
fault-injection build). A parent asks again for a delayed partial signature, so at least 99% of 200
sessions with reserved nonces must be signed within 2 s, like the 200 ordinary ones. With --control
no reply is delayed.
"""

import asyncio

from support.api import count_answers
from support.assertions import IS_CONTROL, check_promise
from support.channels import create_completions
from support.cluster import Cluster, write_small_topology
from support.http2 import create_clients, create_sessions, send_at_rate

RATE, COUNT = 50, 200


async def run_load(cluster, bodies):
    [client] = create_clients(cluster)
    claims = [
        ("PUT", f"/v1/counterparty-sessions/c{index}", body) for index, body in enumerate(bodies)
    ]
    return await asyncio.gather(
        send_at_rate(client, RATE, create_sessions("s", COUNT)), send_at_rate(client, RATE, claims)
    )


def test_slow_check_reply_is_not_repeated():
    with Cluster(write_small_topology(), "--allow-counterparty") as cluster:
        bodies = create_completions(cluster, COUNT)
        for name in "" if IS_CONTROL else "abcde":
            cluster.inject_fault(name, "slow", "--probability", 0.03, "--delay-ms", 3000)
        ordinary, claimed = map(count_answers, asyncio.run(run_load(cluster, bodies)))
    check_promise(
        claimed.get("signed", 0) >= 0.99 * COUNT,
        f"ordinary sessions: {ordinary}\nwith reserved nonces: {claimed}",
    )
