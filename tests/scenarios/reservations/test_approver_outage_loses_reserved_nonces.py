"""An approver that accepts calls and decides none for 12 s, longer than an attempt, must lose no
reserved nonce.

Expected: each of 20 sessions that start during the outage is signed by a repeat after it. With
`--control`, the approver decides at once.
"""

import threading
import time

from support.api import count_answers, send_long_request
from support.approvers import start_approver
from support.assertions import IS_CONTROL, check_promise
from support.channels import create_completions
from support.cluster import create_two_signer_cluster
from support.concurrency import start_thread
from support.processes import get_process, set_policy


def test_approver_outage_loses_reserved_nonces():
    is_working = threading.Event()
    is_working.set()
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        server, policy = start_approver(cluster, lambda _: is_working.wait(30))
        set_policy(get_process(cluster, "a"), policy)
        cluster.wait_until_signing("t")
        calls = [
            (cluster, "PUT", f"/v1/counterparty-sessions/s{index}", body)
            for index, body in enumerate(create_completions(cluster, 20))
        ]
        if not IS_CONTROL:
            is_working.clear()
        results = [start_thread(send_long_request, *call) for call in calls]
        time.sleep(12)
        is_working.set()
        print("during the outage:", count_answers(get_result() for get_result in results))
        cluster.wait_until_signing("t")
        counts = count_answers(send_long_request(*call) for call in calls)
        server.stop(0)
    check_promise(set(counts) == {"signed"}, f"{counts=}")
