"""An idle tree has signed sessions at once. Then `b` gets an approver that needs 80 ms for each
request. Much later, the first four attempts of a session stall at that approver.

Expected (docs/architecture.md, Slow leaves): no request has queued, so hedges start in time for the
fifth attempt to be signed within 2 s. With `--control`, `b` signs nothing without its approver.
"""

import threading
import time

from support.api import describe_answer
from support.approvers import start_approver
from support.assertions import IS_CONTROL, check_promise
from support.cluster import Cluster, write_topology
from support.processes import get_process, set_policy

DELAY_S, STALLED_ATTEMPT_COUNT = 0.08, 4
# The salt differs between attempts, and is equal in the repeated calls for one.
SALT_FIELD = 9
MESSAGE = b"payment"


def test_stale_minimum_latency_stops_tail_probes():
    with Cluster(write_topology(["a", "b"], {}, {"t": ["a", "b"]})) as cluster:
        attempt_indexes, lock, stop_event = {}, threading.Lock(), threading.Event()

        def decide_request(fields):
            if MESSAGE in fields.values():
                with lock:
                    index = attempt_indexes.setdefault(fields[SALT_FIELD], len(attempt_indexes))
                if index < STALLED_ATTEMPT_COUNT:
                    stop_event.wait()
            time.sleep(DELAY_S)
            return True

        for _ in range(0 if IS_CONTROL else 20):
            cluster.wait_until_signing("t")
        server, policy = start_approver(cluster, decide_request, 64)
        set_policy(get_process(cluster, "b"), policy + "\ntimeout_ms = 10000")
        for _ in range(50):
            cluster.wait_until_signing("t")
        answer = describe_answer(cluster.sign("s", "t", MESSAGE))
        stop_event.set()
        server.stop(0)
    check_promise(answer == "signed", f"{answer=} after {len(attempt_indexes)} attempts")
