"""A healthy node must not be blamed for its parent's pause.

Ordinary sessions and sessions with reserved nonces run at 300 per second each, and the coordinator
is paused six times for 2.1 s. Every other node is healthy. No session may be recorded with a child
as `late` or `timeout`; the reason `interrupted` would be correct. With --control the coordinator is
not paused.
"""

import asyncio

from support.api import count_answers
from support.assertions import IS_CONTROL, check_promise
from support.channels import create_completions
from support.cluster import Cluster, write_small_topology
from support.http2 import create_clients, create_sessions, send_at_rate
from support.processes import pause_process

RATE, ROUND_COUNT, SESSION_COUNT = 300, 6, 200


async def run_rounds(cluster, bodies):
    [client], [coordinator] = create_clients(cluster), cluster.find_processes("coordinator")
    claims = [
        ("PUT", f"/v1/counterparty-sessions/c{index}", body) for index, body in enumerate(bodies)
    ]
    for index in range(ROUND_COUNT):
        await asyncio.gather(
            send_at_rate(client, RATE, create_sessions(f"s{index}-", SESSION_COUNT)),
            send_at_rate(client, RATE, claims[index * SESSION_COUNT :][:SESSION_COUNT]),
            asyncio.sleep(0) if IS_CONTROL else pause_process(coordinator, 0.6, 2.1),
        )
    await asyncio.sleep(1)
    return await send_at_rate(client, 1000, claims)


def test_paused_coordinator_blames_healthy_child():
    with Cluster(write_small_topology(), "--allow-counterparty") as cluster:
        cluster.wait_until_signing("t")
        outcomes = count_answers(
            asyncio.run(
                run_rounds(cluster, create_completions(cluster, ROUND_COUNT * SESSION_COUNT))
            )
        )
    check_promise(
        not any(
            outcome != "signed" and (not outcome.endswith(":interrupted")) for outcome in outcomes
        ),
        f"repeats of the sessions with reserved nonces on a healthy tree: {outcomes}",
    )
