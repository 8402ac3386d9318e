"""All five signers have `max_signatures_per_second = 20`. A client has 400 pending sessions with
reserved nonces, and repeats each one until its answer is final.

Expected: the tree signs at least half of that rate. With `--control`, only `a` has the limit.
"""

import asyncio
import time

import pytest

from support.api import get_error_code
from support.assertions import IS_CONTROL, check_promise
from support.channels import create_completions
from support.cluster import Cluster, write_small_topology
from support.http2 import create_clients
from support.processes import get_process, set_policy

pytestmark = pytest.mark.under_load

RATE_LIMIT, SESSION_COUNT, DURATION_S = 20, 400, 16


async def count_signatures(cluster, bodies):
    [client], deadline = create_clients(cluster), time.monotonic() + DURATION_S

    async def repeat_session(index, body):
        await asyncio.sleep(2 * index / SESSION_COUNT)
        while time.monotonic() < deadline:
            answer = await client.send_call("PUT", f"/v1/counterparty-sessions/s{index}", body)
            if get_error_code(answer) not in ("outcome_unknown", "overloaded"):
                return "error" not in answer
            await asyncio.sleep(0.1)
        return False

    return sum(await asyncio.gather(*(repeat_session(*item) for item in enumerate(bodies))))


def test_several_rate_limits_collapse_throughput() -> None:
    with Cluster(write_small_topology(), "--allow-counterparty") as cluster:
        cluster.wait_until_signing("t")
        bodies = create_completions(cluster, SESSION_COUNT)
        policy = f'kind = "rules"\nmax_signatures_per_second = {RATE_LIMIT}'
        for name in "a" if IS_CONTROL else "abcde":
            set_policy(get_process(cluster, name), policy)
        signature_count = asyncio.run(count_signatures(cluster, bodies))
    allowed_count = RATE_LIMIT * DURATION_S
    print("signed answers:", signature_count)
    check_promise(signature_count >= allowed_count / 2, f"{signature_count=}, {allowed_count=}")
