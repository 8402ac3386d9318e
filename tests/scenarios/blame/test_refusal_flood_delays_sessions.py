"""Four callers repeat batches of reservations at a full quota. All processes share their cores.

Expected: 90% of 200 ordinary sessions per second are signed within 200 ms. With `--control`, no
reservation is sent.
"""

import asyncio
import itertools
import threading

import pytest

from support.api import count_answers, send_long_request
from support.assertions import IS_CONTROL, check_promise, intermittent_known_issue
from support.cluster import Cluster, write_small_topology
from support.concurrency import start_thread
from support.http2 import create_clients, create_sessions, send_at_rate

pytestmark = pytest.mark.under_load

RATE, SESSION_COUNT = 200, 1000


def send_reservations(cluster: Cluster, caller_index: int, stop_event: threading.Event) -> None:
    nonce_ids = (f"n{caller_index}-{index}" for index in itertools.count())
    while not stop_event.is_set():
        nonces = [{"nonce_id": next(nonce_ids), "tree": "t", "channel": 1} for _ in range(1000)]
        send_long_request(cluster, "POST", "/v1/nonce-batches/reserve", {"nonces": nonces})


async def run_load(cluster: Cluster) -> list[dict]:
    [client] = create_clients(cluster)
    return await send_at_rate(client, RATE, create_sessions("s", SESSION_COUNT, timeout_ms=200))


@intermittent_known_issue
def test_refusal_flood_delays_sessions() -> None:
    with Cluster(write_small_topology(), "--allow-counterparty", "--reserved-nonces", 1) as cluster:
        cluster.wait_until_signing("t")
        stop_event = threading.Event()
        joins = [
            start_thread(send_reservations, cluster, index, stop_event)
            for index in range(0 if IS_CONTROL else 4)
        ]
        try:
            counts = count_answers(asyncio.run(run_load(cluster)))
        finally:
            stop_event.set()
        for join in joins:
            join()
    check_promise(counts.get("signed", 0) >= 0.9 * SESSION_COUNT, f"{counts=}")
