"""A load below every signer's rate limit must be signed again soon after a stall, and must not
consume reserved nonces.

Each of five signers has `max_signatures_per_second = 100`. A client sends 70 sessions per second,
and the leaf `c` is paused from 3 s to 5 s. From 15 s to 30 s, at least 99% of them must be signed,
and so must 20 sessions with reserved nonces, at 2 per second. With --control the leaf is not
paused.
"""

import asyncio
import collections
import time

import pytest

from support.api import get_error_code
from support.assertions import IS_CONTROL, check_promise
from support.channels import create_completions
from support.cluster import Cluster, write_small_topology
from support.config import get_config_path, replace_text
from support.http2 import create_clients, create_sessions, send_at_rate
from support.processes import get_process, pause_process, read_metric, reload_process

pytestmark = pytest.mark.under_load

RATE, DURATION_S = 70, 30


async def send_claims(client, bodies):
    await asyncio.sleep(15)
    return await send_at_rate(
        client,
        2,
        [("PUT", f"/v1/counterparty-sessions/c{index}", body) for index, body in enumerate(bodies)],
    )


async def run_load(cluster, bodies):
    [client] = create_clients(cluster)
    pauses = [] if IS_CONTROL else [pause_process(get_process(cluster, "c"), 3, 2)]
    return await asyncio.gather(
        send_at_rate(client, RATE, create_sessions("s", RATE * DURATION_S)),
        send_claims(client, bodies),
        *pauses,
    )


def test_retries_keep_rate_limits_exhausted():
    with Cluster(write_small_topology(), "--allow-counterparty") as cluster:
        for signer in cluster.find_processes("signer"):
            replace_text(
                get_config_path(signer),
                'kind = "allow-all"',
                'kind = "rules"\nmax_signatures_per_second = 100',
            )
            reload_process(signer)
        time.sleep(1)
        sessions, claims, *_ = asyncio.run(run_load(cluster, create_completions(cluster, 20)))
        attempt_count = read_metric(get_process(cluster, "coordinator"), "nestsig_attempts_total")
    print(
        "signed sessions in each second:",
        [
            sum("signature" in answer for answer in sessions[second * RATE :][:RATE])
            for second in range(DURATION_S)
        ],
    )
    ordinary, claimed = (
        collections.Counter(get_error_code(answer) or "signed" for answer in answers)
        for answers in (sessions[15 * RATE :], claims)
    )
    check_promise(
        ordinary["signed"] >= 0.99 * ordinary.total() and set(claimed) == {"signed"},
        f"from 15 s to {DURATION_S} s, ordinary sessions: {dict(ordinary)}; with reserved "
        f"nonces: {dict(claimed)}; all attempts: {attempt_count:.0f}",
    )
