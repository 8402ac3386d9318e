"""After a signer's pause of 1.5 s, its tree signs a load of 45% of the approver's
capacity again within 5 s.

The approver has 10 workers and approves everything in 300 ms, within the default 500 ms. The load
is 15 evenly spaced sessions/s with `timeout_ms` 10,000.
With `--control`, the signer is not paused.
"""

import collections
import contextlib
import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from support.api import describe_answer, open_connection, send_call
from support.approvers import start_approver
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.processes import set_policy

RATE = 15


def test_pause_keeps_approver_overloaded():
    approved_messages = []

    def approve_request(fields):
        time.sleep(0.3)
        approved_messages.append(fields[6])
        return True

    def run_session(index):
        with contextlib.closing(open_connection(cluster)) as connection:
            return describe_answer(
                send_call(
                    connection,
                    "PUT",
                    f"/v1/sessions/s{index}",
                    {"tree": "t", "message": "00", "timeout_ms": 10000},
                )
            )

    with create_two_signer_cluster() as cluster, ThreadPoolExecutor(200) as pool:
        [signer] = cluster.find_processes("signer", "a")
        server, policy = start_approver(cluster, approve_request, thread_count=10)
        set_policy(signer, policy)
        # The first sessions are hedged, until the coordinator has measured the approver's latency.
        for index in range(-10, 0):
            require(run_session(index) == "signed", "a session was not signed")
        futures, started_at = [], time.monotonic()
        for index in range(24 * RATE):
            time.sleep(max(0, started_at + index / RATE - time.monotonic()))
            futures.append(pool.submit(run_session, index))
            if index == 4 * RATE and not IS_CONTROL:
                os.kill(signer["pid"], signal.SIGSTOP)
                threading.Timer(1.5, os.kill, (signer["pid"], signal.SIGCONT)).start()
        outcomes = collections.Counter(
            [future.result() for future in futures][11 * RATE : 21 * RATE]
        )
        server.stop(0)
    check_promise(
        outcomes["signed"] >= 9 * RATE,
        f"5 to 15 s after the pause: {dict(outcomes)}; {len(approved_messages)} approvals",
    )
