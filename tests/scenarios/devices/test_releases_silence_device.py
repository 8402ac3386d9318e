"""Releasing reservations must not make other sessions fail for good. No fault occurs.

The signer `b` is examples/python-signer, below a group with two replicas, and holds 4,000
reservations. The client releases them in batches, while it signs 20 ordinary sessions per second.
No session may be recorded as `failed`. With `--control`, nothing is released.
"""

import asyncio
import time

from support.api import count_answers, get_error_code, send_long_request
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import Cluster, write_topology
from support.devices import replace_with_device
from support.http2 import create_clients, create_sessions, send_at_rate
from support.processes import get_process

NONCE_COUNT, BATCH_SIZE = 4000, 1000


async def run_load(cluster):
    [client] = create_clients(cluster)
    sessions = asyncio.create_task(
        send_at_rate(
            client,
            20,
            create_sessions("s", 100, timeout_ms=2000),
        )
    )
    await asyncio.sleep(1)
    batches = [
        {"nonces": [{"nonce_id": f"n{index}"} for index in range(offset, offset + BATCH_SIZE)]}
        for offset in range(0, NONCE_COUNT, BATCH_SIZE)
    ]
    await asyncio.gather(
        *(
            asyncio.to_thread(
                send_long_request, cluster, "POST", "/v1/nonce-batches/release", batch
            )
            for batch in batches
            if not IS_CONTROL
        )
    )
    return await sessions


def test_releases_silence_device():
    with Cluster(
        write_topology(["a", "b", "c"], {"g": ["b", "c"]}, {"t": ["a", "g"]}),
        "--allow-counterparty",
        "--group-replicas",
        2,
    ) as cluster:
        replace_with_device(cluster, get_process(cluster, "b"))
        cluster.wait_until_signing("t")
        time.sleep(0.5)
        for offset in range(0, NONCE_COUNT, 200):
            nonces = [
                {"nonce_id": f"n{index}", "tree": "t", "channel": 1}
                for index in range(offset, offset + 200)
            ]
            results = send_long_request(
                cluster,
                "POST",
                "/v1/nonce-batches/reserve",
                {"nonces": nonces, "timeout_ms": 10000},
            )["results"]
            require(
                all("public_nonce" in result for result in results), f"{count_answers(results)}"
            )
        answers = asyncio.run(run_load(cluster))
    check_promise(
        "failed" not in map(get_error_code, answers), f"sessions: {count_answers(answers)}"
    )
