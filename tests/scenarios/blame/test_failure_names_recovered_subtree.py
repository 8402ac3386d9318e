"""A session that lacks a leaf must name the subtree that is responsible.

The signer `b` is down for the whole of a session with a timeout of 10 s. The signer `a` is paused
for the first 1.5 s, and then signs sessions of another tree for 7 s. The failure must name `b`, the
only leaf that the session lacks at its deadline. With --control `a` is not paused.
"""

import os
import signal
import time

from support.api import count_answers, describe_answer, get_culprit_paths, send_long_request
from support.assertions import IS_CONTROL, check_promise
from support.cluster import Cluster, write_topology
from support.concurrency import start_thread
from support.processes import get_process


def test_failure_names_recovered_subtree():
    topology = write_topology(["a", "b", "c"], {}, {"t": ["a", "b"], "other": ["a", "c"]})
    with Cluster(topology) as cluster:
        cluster.wait_until_signing("t")
        cluster.kill_process(get_process(cluster, "b"))
        get_answer = start_thread(
            send_long_request,
            cluster,
            "PUT",
            "/v1/sessions/payment",
            {"tree": "t", "message": "00", "timeout_ms": 10000},
        )
        time.sleep(0.1)
        if not IS_CONTROL:
            os.kill(get_process(cluster, "a")["pid"], signal.SIGSTOP)
            cluster.sign("during-pause", "other", b"", timeout_ms=1500)
            os.kill(get_process(cluster, "a")["pid"], signal.SIGCONT)
        other_answers = []
        for index in range(35):
            time.sleep(0.2)
            other_answers.append(cluster.sign(f"other-{index}", "other", b""))
        answer = get_answer()
    check_promise(
        ["b"] in get_culprit_paths(answer),
        f"the session without b answers `{describe_answer(answer)}`; sessions of a and c "
        f"meanwhile: {count_answers(other_answers)}",
    )
