"""Sessions that wait for a dead leaf must not block the reserved nonces of a tree without that
leaf.

Five trees contain the leaves `a` and `x`, and the healthy tree `t` contains `a` and `b`. `x` is
killed, and 3,500 sessions with reserved nonces and a timeout of 15 s wait for it. Meanwhile, ten
reservations of `t` must be `live`, and their sessions must be signed. With --control `x` is killed
too, but no session waits for it.
"""

import asyncio

from support.api import count_answers, send_long_request
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import create_completions, create_counterparty_request
from support.cluster import Cluster, write_topology
from support.http2 import create_clients, create_sessions, send_at_rate
from support.processes import get_process

COUNTS = {"u0": 2800, "u1": 400, "u2": 100, "u3": 100, "u4": 100}
TREES = {
    "t": ["a", "b"],
    "u0": ["a", "x"],
    "u1": ["a", "x", "b"],
    "u2": ["a", "x", "c"],
    "u3": ["a", "x", "d"],
    "u4": ["a", "x", "c", "d"],
}


async def run_load(cluster, bodies):
    tasks = []
    for tree, count in () if IS_CONTROL else COUNTS.items():
        request = create_counterparty_request(tree)
        for index in range(count):
            if index % 100 == 0:
                [client] = create_clients(cluster)
            body = {**request, "nonce_id": f"{tree}-{index}", "timeout_ms": 15000}
            tasks.append(
                asyncio.create_task(
                    client.send_call("PUT", f"/v1/counterparty-sessions/{tree}-{index}", body)
                )
            )
        await asyncio.sleep(0.3 + count / 2000)
    [client] = create_clients(cluster)
    results = [
        count_answers(await send_at_rate(client, 100, requests))
        for requests in (
            create_sessions("s", 10),
            [("GET", f"/v1/nonces/{body['nonce_id']}") for body in bodies],
            [
                ("PUT", f"/v1/counterparty-sessions/c{index}", body)
                for index, body in enumerate(bodies)
            ],
        )
    ]
    print("sessions that still wait for x:", sum(not task.done() for task in tasks))
    return results


def test_stalled_checks_block_healthy_tree():
    with Cluster(write_topology(list("abcdx"), {}, TREES), "--allow-counterparty") as cluster:
        bodies = create_completions(cluster, 10)
        for tree, count in COUNTS.items():
            for offset in range(0, count, 100):
                nonces = [
                    {"nonce_id": f"{tree}-{index}", "tree": tree, "channel": 1}
                    for index in range(offset, offset + 100)
                ]
                results = send_long_request(
                    cluster,
                    "POST",
                    "/v1/nonce-batches/reserve",
                    {"nonces": nonces, "timeout_ms": 10000},
                )["results"]
                require(
                    all("public_nonce" in result for result in results),
                    f"a reservation failed: {count_answers(results)}",
                )
        cluster.kill_process(get_process(cluster, "x"))
        ordinary, states, claimed = asyncio.run(run_load(cluster, bodies))
    check_promise(
        set(states) == {"live"} and set(claimed) == {"signed"},
        f"tree t: ordinary sessions: {ordinary}; reservations: {states}; their sessions: {claimed}",
    )
