"""Expected: a `Client` that is created after a `fork` signs within its timeout, also if the
parent's own client is busy.

The parent has one Python thread. It keeps calls in progress on an `AsyncClient` and forks workers,
as `multiprocessing` does. Each worker creates a new `Client`, as docs/clients.md says, and signs
once with the default timeout of 2 s. It is ended after 10 s. With `--control` the parent's client
is idle at each fork.
"""

import asyncio
import contextlib
import os
import secrets
import signal
import time

import pytest

import nestsig
from support.assertions import IS_CONTROL, check_promise
from support.cluster import create_two_signer_cluster

pytestmark = pytest.mark.under_load

DURATION_S, MAX_FORK_COUNT = 30 if IS_CONTROL else 90, 3000


def start_worker(settings):
    pid = os.fork()
    if pid:
        return pid
    try:
        signal.alarm(10)
        with nestsig.Client(settings) as client, contextlib.suppress(nestsig.NestsigError):
            client.sign(
                nestsig.generate_id(),
                tree="t",
                message=b"hello",
                channel=secrets.randbelow(120_000),
            )
    finally:
        os._exit(0)


async def fork_workers(settings):
    deadline = time.monotonic() + DURATION_S
    async with nestsig.AsyncClient(settings) as client:
        for fork_count in range(1, MAX_FORK_COUNT + 1):
            calls = [
                asyncio.create_task(client.get_key("t", channel=secrets.randbelow(1 << 30)))
                for _ in range(200)
            ]
            await asyncio.wait(
                calls, return_when=asyncio.ALL_COMPLETED if IS_CONTROL else asyncio.FIRST_COMPLETED
            )
            _, status = os.waitpid(start_worker(settings), 0)
            await asyncio.gather(*calls, return_exceptions=True)
            if status or time.monotonic() > deadline:
                return fork_count, status
    return MAX_FORK_COUNT, 0


def test_client_in_forked_child_hangs():
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        fork_count, status = asyncio.run(fork_workers(nestsig.Cluster.load(cluster.cluster_file)))
    check_promise(
        status == 0,
        f"in worker {fork_count}, a call with a timeout of 2 s had not returned after 10 s "
        f"(wait status {status})",
    )
