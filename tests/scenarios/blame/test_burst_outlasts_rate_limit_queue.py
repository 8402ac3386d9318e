"""A burst above a signer's rate limit may be delayed or rejected, but must not consume reserved
nonces without signing.

The signer `a` has `max_signatures_per_second = 1`, and is 200 ms away. A client sends 40 sessions
with reserved nonces at once. 10 s later, none of them may be recorded as `nonce_lost`. No process
or link fails. With --control, it sends them at 4 per second, still four times the limit.
"""

import asyncio
import time

from support.api import count_answers
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import create_completions
from support.cluster import create_two_signer_cluster
from support.http2 import create_clients, send_at_rate
from support.link_proxy import LinkProxy
from support.processes import get_process, set_policy

RATE_LIMIT, SESSION_COUNT = 1, 40


async def run_load(cluster, bodies):
    [client] = create_clients(cluster)
    requests = [
        ("PUT", f"/v1/counterparty-sessions/c{index}", body) for index, body in enumerate(bodies)
    ]
    answers = await send_at_rate(client, 4 if IS_CONTROL else 10**6, requests)
    await asyncio.sleep(10)
    records = await send_at_rate(
        client, 1000, [("GET", f"/v1/sessions/c{index}") for index in range(SESSION_COUNT)]
    )
    return count_answers(answers), count_answers(records)


def test_burst_outlasts_rate_limit_queue():
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        set_policy(
            get_process(cluster, "a"), f'kind = "rules"\nmax_signatures_per_second = {RATE_LIMIT}'
        )
        proxy = LinkProxy(cluster)
        proxy.route_child(
            get_process(cluster, "coordinator"), get_process(cluster, "a"), delay_ms=100
        )
        time.sleep(2)
        answers, records = asyncio.run(
            run_load(cluster, create_completions(cluster, SESSION_COUNT))
        )
    print(f"answers: {answers}; records 10 s later: {records}")
    require("signed" in records, "no lookup returned a signature")
    check_promise(not any(record.startswith("nonce_lost") for record in records), f"{records=}")
