"""Expected: an approver that takes 1 s, and has no queue, signs 90% of 100 sessions per second.

The sessions have the default timeout of 2 s. With `--control`, the approver takes 0.1 s.
"""

import asyncio
import time

from support.api import count_answers
from support.approvers import start_approver
from support.assertions import IS_CONTROL, check_promise, intermittent_known_issue
from support.cluster import Cluster, create_two_signer_cluster
from support.http2 import create_clients, create_sessions, send_at_rate
from support.processes import get_process, set_policy

RATE, SESSION_COUNT = 100, 1400


def approve_slowly(_: dict) -> bool:
    time.sleep(0.1 if IS_CONTROL else 1)
    return True


async def run_load(cluster: Cluster) -> list[dict]:
    [client] = create_clients(cluster)
    return await send_at_rate(client, RATE, create_sessions("s", SESSION_COUNT, timeout_ms=2000))


@intermittent_known_issue
def test_slow_approver_limits_ordinary_sessions() -> None:
    with create_two_signer_cluster() as cluster:
        server, policy = start_approver(cluster, approve_slowly, 600)
        set_policy(get_process(cluster, "b"), f"{policy}\ntimeout_ms = 2000")
        counts = count_answers(asyncio.run(run_load(cluster)))
        server.stop(0)
    check_promise(counts.get("signed", 0) >= 0.9 * SESSION_COUNT, f"{counts=}")
