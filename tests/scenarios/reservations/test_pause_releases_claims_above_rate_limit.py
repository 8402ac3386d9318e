"""A load below a signer's rate limit must lose no reserved nonce when another leaf pauses for less
than the timeout.

The signer `a` has `max_signatures_per_second = 50`. A client sends 45 sessions with reserved nonces
per second, and the leaf `c`, which has no limit, is paused for 1.5 s. Each session must be signed,
if necessary by a repeat. With --control the leaf is not paused.
"""

import asyncio
import time

from support.api import count_answers
from support.assertions import IS_CONTROL, check_promise
from support.channels import create_completions
from support.cluster import Cluster, write_small_topology
from support.config import get_config_path, replace_text
from support.http2 import create_clients, send_at_rate
from support.processes import get_process, pause_process, reload_process

RATE, DURATION_S = 45, 5


async def run_load(cluster, bodies):
    [client] = create_clients(cluster)
    requests = [
        ("PUT", f"/v1/counterparty-sessions/c{index}", body) for index, body in enumerate(bodies)
    ]
    pauses = [] if IS_CONTROL else [pause_process(get_process(cluster, "c"), 1, 1.5)]
    await asyncio.gather(send_at_rate(client, RATE, requests), *pauses)
    return await send_at_rate(client, RATE, requests)


def test_pause_releases_claims_above_rate_limit():
    with Cluster(write_small_topology(), "--allow-counterparty") as cluster:
        signer = get_process(cluster, "a")
        replace_text(
            get_config_path(signer),
            'kind = "allow-all"',
            'kind = "rules"\nmax_signatures_per_second = 50',
        )
        reload_process(signer)
        time.sleep(1)
        counts = count_answers(
            asyncio.run(run_load(cluster, create_completions(cluster, RATE * DURATION_S)))
        )
    print("final answers:", counts)
    check_promise(set(counts) == {"signed"}, f"{counts=}")
