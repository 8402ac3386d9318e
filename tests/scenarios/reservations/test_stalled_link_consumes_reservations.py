"""A coordinator must not claim reserved nonces while their holder misses its heartbeats and the
peer coordinators reach it.

The link from coordinator 0 to the healthy signer `b` stops forwarding, but stays open. One pending
query makes the coordinator send heartbeats. From 1 s later, twice `heartbeat_timeout_ms`, 10
sessions with reserved nonces start there. Each must be signed, at once or when it is repeated on
coordinator 1. With `--control`, the link is closed instead.
"""

import time

from support.api import count_answers, get_error_code, send_long_request
from support.assertions import IS_CONTROL, check_promise
from support.channels import create_completions
from support.cluster import create_two_signer_cluster
from support.concurrency import start_thread
from support.link_proxy import LinkProxy
from support.processes import get_process


def test_stalled_link_consumes_reservations():
    def complete_session(index, body):
        for coordinator_index in (0, 1, 1, 1):
            answer = send_long_request(
                cluster, "PUT", f"/v1/counterparty-sessions/s{index}", body, coordinator_index
            )
            if get_error_code(answer) not in ("outcome_unknown", "overloaded"):
                break
        return answer

    with create_two_signer_cluster("--allow-counterparty", "--coordinators", 3) as cluster:
        proxy = LinkProxy(cluster)
        address = proxy.route_child(
            cluster.find_processes("coordinator")[0], get_process(cluster, "b")
        )
        time.sleep(2)
        cluster.wait_until_signing("t")
        bodies = create_completions(cluster, 10)
        proxy.set_mode([address], "refuse" if IS_CONTROL else "hold")
        start_thread(cluster.send_request, "GET", "/v1/nonces/n0?timeout_ms=4000")
        time.sleep(1)
        joiners = []
        for index, body in enumerate(bodies):
            joiners.append(start_thread(complete_session, index, body))
            time.sleep(0.1)
        counts = count_answers(join() for join in joiners)
        check_promise(
            set(counts) == {"signed"},
            f"{len(bodies)} sessions that start 1 to 2 s after one coordinator's link to b "
            f"failed answer {counts}",
        )
