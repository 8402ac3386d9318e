"""With replicas, pausing one signer replica must leave ordinary sessions signed in time, and a
stall must reject nothing.

Each second has 100 ordinary sessions, and 100 with a reserved nonce and a timeout of 5 s. The
replica of `a` that holds the reservations is paused for 3 s. Sessions with its nonces may fail, but
every ordinary session must be signed through the other replica. With --control there are no
sessions with reserved nonces.
"""

import asyncio

import pytest

from support.api import count_answers
from support.assertions import IS_CONTROL, check_promise
from support.channels import create_completions
from support.cluster import Cluster, write_small_topology
from support.http2 import create_clients, create_sessions, send_at_rate
from support.processes import pause_process, read_metric

pytestmark = pytest.mark.under_load

RATE, DURATION_S = 100, 7


async def run_load(cluster, bodies, signer):
    [client] = create_clients(cluster)
    claims = [
        ("PUT", f"/v1/counterparty-sessions/c{index}", body)
        for index, body in enumerate([] if IS_CONTROL else bodies)
    ]
    return await asyncio.gather(
        send_at_rate(client, RATE, create_sessions("s", RATE * DURATION_S)),
        send_at_rate(client, RATE, claims),
        pause_process(signer, 2, 3),
    )


def test_stalled_claims_block_ordinary_sessions():
    with Cluster(write_small_topology(), "--allow-counterparty", "--signer-replicas", 2) as cluster:
        cluster.wait_until_signing("t")
        bodies = create_completions(cluster, RATE * DURATION_S, timeout_ms=5000)
        signer = max(
            cluster.find_processes("signer", "a"),
            key=lambda p: read_metric(p, r'nestsig_issued_nonces.*kind="reserved"'),
        )
        ordinary, claimed, _ = asyncio.run(run_load(cluster, bodies, signer))
    check_promise(
        set(count_answers(ordinary)) == {"signed"},
        f"ordinary sessions: {count_answers(ordinary)}; with reserved nonces: "
        f"{count_answers(claimed)}",
    )
