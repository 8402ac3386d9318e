"""Expected: an idle cluster signs 25 sessions per second with reserved nonces over distant links.

The round-trip time to both signers is 300 ms, so a session takes 1.2 s of its 2 s. With
`--control`, the sessions use no reserved nonce.
"""

import subprocess
import time

from support.api import count_answers, send_long_request
from support.assertions import IS_CONTROL, check_promise
from support.channels import create_completions, create_counterparty_request
from support.cluster import create_two_signer_cluster
from support.concurrency import start_thread
from support.link_proxy import LinkProxy
from support.processes import restart_with

ROUND_TRIP_MS = 300
SESSION_COUNT = 400
SESSIONS_PER_SECOND = 25


def test_distant_signers_shrink_reserved_window() -> None:
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        [coordinator], proxy = cluster.find_processes("coordinator"), LinkProxy(cluster)
        links = [proxy.route_child(coordinator, s) for s in cluster.find_processes("signer")]
        proxy.set_mode(links, "pass", ROUND_TRIP_MS / 2)
        restart_with(cluster, coordinator, subprocess.DEVNULL)
        cluster.wait_until_signing("t")
        if IS_CONTROL:
            bodies = [create_counterparty_request() for _ in range(SESSION_COUNT)]
        else:
            bodies = create_completions(cluster, SESSION_COUNT)
        calls = []
        for index, body in enumerate(bodies):
            path = f"/v1/counterparty-sessions/s{index}"
            calls.append(start_thread(send_long_request, cluster, "PUT", path, body))
            time.sleep(1 / SESSIONS_PER_SECOND)
        # The first half lets the windows adapt.
        outcomes = count_answers([get_answer() for get_answer in calls][SESSION_COUNT // 2 :])
    check_promise(
        outcomes.get("overloaded", 0) <= SESSION_COUNT // 40, f"expected signatures, got {outcomes}"
    )
